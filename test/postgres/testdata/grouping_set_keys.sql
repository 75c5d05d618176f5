WITH lines AS MATERIALIZED (SELECT date '2026-01-01' AS period, customer, sum(id) FROM requests GROUP BY ROLLUP (1, 2)) SELECT * FROM lines ORDER BY 1, 2, 3 -- Without MATERIALIZED, PostgreSQL 15 drops a sort key that is constant or repeated before the grouping.
WITH lines AS MATERIALIZED (SELECT date '2026-01-01' AS period, sum(id) FROM requests GROUP BY ROLLUP (date '2026-01-01')) SELECT * FROM lines ORDER BY period DESC
WITH lines AS MATERIALIZED (SELECT 'all' AS label, 'all' AS other, 1 AS one, count(*) + 1 FROM requests GROUP BY CUBE (label, one)) SELECT * FROM lines ORDER BY 1, 3
WITH lines AS MATERIALIZED (SELECT (SELECT max(id) FROM requests), count(*) FROM requests GROUP BY ROLLUP (1)) SELECT * FROM lines ORDER BY 1
WITH lines AS MATERIALIZED (SELECT label, grouping(label), coalesce(label, 'total'), max(label) FROM (SELECT 'a'::text AS label FROM requests) q GROUP BY ROLLUP (label)) SELECT * FROM lines ORDER BY 1
SELECT label, count(*) FROM (SELECT 7 AS label FROM requests) q GROUP BY ROLLUP (label) HAVING label IS NULL
WITH lines AS MATERIALIZED (SELECT account, customer, sum(id) FROM (SELECT customer AS account, customer, id FROM requests) q GROUP BY ROLLUP (account, customer)) SELECT * FROM lines ORDER BY 1, 2, 3
WITH lines AS MATERIALIZED (SELECT customer AS account, customer AS payer, sum(id) FROM requests GROUP BY ROLLUP (payer, account)) SELECT * FROM lines ORDER BY 1, 2, 3
WITH lines AS MATERIALIZED (SELECT hops, CASE WHEN true THEN hops END, count(*) FROM requests GROUP BY ROLLUP (hops, CASE WHEN true THEN hops END)) SELECT * FROM lines ORDER BY 1, 2, 3
WITH lines AS MATERIALIZED (SELECT hops + 1, next_hop, count(*) FROM (SELECT hops, hops + 1 AS next_hop FROM requests) q GROUP BY GROUPING SETS (hops, next_hop)) SELECT * FROM lines ORDER BY 1, 2, 3
WITH lines AS MATERIALIZED (SELECT hops, count(*) FROM requests r GROUP BY GROUPING SETS ((hops), (r.hops, 1), ())) SELECT * FROM lines ORDER BY 1, 2
SELECT 5 AS label, count(*) FROM requests WHERE false GROUP BY ROLLUP (1)
SELECT CASE customer WHEN 'acme' THEN 1 ELSE 0 END, CASE WHEN customer = 'acme' THEN 1 ELSE 0 END FROM requests GROUP BY ROLLUP (customer, customer = 'acme') ORDER BY 1, 2
SELECT grouping(hops), hops + 1::bigint, hops::bigint + 1 FROM requests GROUP BY GROUPING SETS ((hops::bigint), (hops)) ORDER BY 1, 2, 3
SELECT (hops + 1) * 2 - 1, hops, count(*) FROM requests GROUP BY CUBE (hops, (hops + 1) * 2) ORDER BY 1, 2, 3
WITH lines (a, b, c) AS MATERIALIZED (SELECT customer COLLATE "C", customer COLLATE "POSIX", customer, count(*) FROM requests GROUP BY GROUPING SETS (customer COLLATE "POSIX", customer COLLATE "C", customer)) SELECT * FROM lines ORDER BY 1, 2, 3, 4
WITH lines (a, b, c) AS MATERIALIZED (SELECT customer COLLATE "C", upper(customer), count(*) FROM requests GROUP BY CUBE (customer COLLATE "C", customer) HAVING customer IS NOT NULL) SELECT * FROM lines ORDER BY 1, 2, 3
WITH lines (a, b, c) AS MATERIALIZED (SELECT customer, upper(customer) COLLATE "C", count(*) FROM requests GROUP BY CUBE (customer, upper(customer) COLLATE "C") HAVING upper(customer) COLLATE "C" IS NULL) SELECT * FROM lines ORDER BY 1, 2, 3
WITH lines (a, b, c) AS MATERIALIZED (SELECT customer COLLATE "POSIX", upper(customer) COLLATE "C", count(*) FROM requests GROUP BY CUBE (customer, upper(customer))) SELECT * FROM lines ORDER BY 1, 2, 3
WITH lines (a, b, c) AS MATERIALIZED (SELECT date(ts), ts::date, count(*) FROM requests GROUP BY ROLLUP (date(ts), ts::date)) SELECT * FROM lines ORDER BY 1, 2, 3
WITH lines (a, b, c) AS MATERIALIZED (SELECT float8(hops) + 1, hops::double precision + 1, count(*) FROM requests GROUP BY CUBE (2, hops::float8 + 1)) SELECT * FROM lines ORDER BY 1, 2, 3
WITH lines (a, b, c) AS MATERIALIZED (SELECT lower(customer)::text, customer, count(*) FROM requests GROUP BY ROLLUP (lower(customer), customer)) SELECT * FROM lines ORDER BY 1, 2, 3
WITH lines (a, b, c) AS MATERIALIZED (SELECT q::numeric(9, 1), q, count(*) FROM (SELECT round(hops / 8.0, 2) AS q FROM requests) s GROUP BY ROLLUP (1, 2)) SELECT * FROM lines ORDER BY 1, 2, 3
WITH lines (a, b, c) AS MATERIALIZED (SELECT y::varchar(1), y, count(*) FROM (SELECT customer::varchar AS y FROM requests GROUP BY 1) s GROUP BY ROLLUP (1, 2)) SELECT * FROM lines ORDER BY 1, 2, 3
SELECT grouping(coalesce(a.x, b.x)) FROM (VALUES (1)) a (x) FULL JOIN (VALUES (2)) b (x) USING (x) GROUP BY x
SELECT *, grouping(x) FROM (VALUES (1), (2)) a (x) GROUP BY ROLLUP (1) ORDER BY 1
SELECT x, (SELECT CASE WHEN false THEN grouping(x) END FROM (VALUES (1)) b (y) GROUP BY y) FROM (VALUES (1)) a (x) GROUP BY x
SELECT 5, grouping(5), count(*) FROM requests GROUP BY ROLLUP (1) ORDER BY 2
SELECT status, grouping(status, 2 + 3) + 1, sum(response_bytes) FROM requests GROUP BY CUBE (status, 2 + 3) ORDER BY 2, 1
