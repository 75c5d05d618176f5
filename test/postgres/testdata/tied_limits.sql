WITH chosen AS (SELECT * FROM requests ORDER BY is_cached LIMIT 100) SELECT sum(n) = (SELECT sum(id) FROM chosen) FROM (SELECT customer, sum(id) AS n FROM chosen GROUP BY 1) q
WITH chosen AS MATERIALIZED (SELECT customer, id FROM requests LIMIT 100) SELECT count(*) FROM chosen a JOIN (SELECT id FROM chosen) b USING (id)
WITH chosen AS (SELECT DISTINCT ON (hops) * FROM requests) SELECT count(*) FROM (SELECT id FROM chosen EXCEPT SELECT id + 0 * coalesce(port, 0) FROM chosen) q
WITH ranked AS (SELECT *, row_number() OVER (ORDER BY hops) AS r FROM requests) SELECT (SELECT sum(id) FROM ranked WHERE r <= 50) = (SELECT sum(id + 0 * coalesce(port, 0)) FROM ranked WHERE r <= 50)
WITH chosen AS (SELECT * FROM requests LIMIT 100), renamed AS (SELECT id AS n, port FROM chosen) SELECT (SELECT sum(n) FROM renamed) = (SELECT sum(n) + 0 * count(port) FROM renamed)
SELECT sum(n * (1 - 2 * g)) FROM (SELECT grouping(customer) AS g, sum(id) AS n FROM (SELECT * FROM requests ORDER BY is_cached LIMIT 100) chosen GROUP BY ROLLUP (customer)) q
