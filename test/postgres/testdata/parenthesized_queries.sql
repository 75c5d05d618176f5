(SELECT DISTINCT ON (customer) customer, port, count(*) AS hits FROM requests GROUP BY 1, 2) ORDER BY customer, hits, port DESC
((SELECT id FROM requests LIMIT 3)) ORDER BY id DESC
(SELECT id FROM requests ORDER BY id LIMIT 3) OFFSET 2
(SELECT -id AS id FROM requests) ORDER BY id + 0 LIMIT 2
(SELECT hops FROM requests ORDER BY hops) FETCH FIRST 1 ROW WITH TIES
(SELECT hops FROM requests ORDER BY hops FETCH FIRST 1 ROW WITH TIES)
(SELECT id FROM requests ORDER BY id LIMIT 2) UNION (SELECT '7') ORDER BY 1 DESC LIMIT 2
(WITH requests AS (SELECT -1 AS id) SELECT n FROM generate_series(1, 3) n) ORDER BY n * (SELECT max(id) FROM requests)
SELECT id FROM requests WHERE id IN ((SELECT 1) UNION (SELECT max(id) FROM requests)) ORDER BY 1
SELECT count(*) FROM requests WHERE id > ALL (((SELECT 3) EXCEPT (SELECT 4)))
SELECT ((SELECT id FROM requests) ORDER BY 1 DESC LIMIT 1)
SELECT * FROM (((SELECT 1 AS k) UNION (SELECT 2)) INTERSECT (VALUES (2))) s
SELECT * FROM ((SELECT 1 AS k) a JOIN ((SELECT 1 AS k, 2 AS n)) b USING (k))
SELECT (SELECT 1 AS a UNION SELECT 1), (VALUES (1)), (SELECT * FROM (SELECT 1 AS b) s), (SELECT * FROM (SELECT 1) s (c)), (SELECT * FROM generate_series(1, 1) g)
