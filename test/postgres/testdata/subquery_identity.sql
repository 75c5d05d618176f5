WITH rates (lower_bound, upper_bound, kind, price) AS (VALUES (0, 1000, 'list', 5), (0, 1000, 'cost', 2)) SELECT sum(n * (SELECT price FROM rates WHERE n >= rates.lower_bound AND n < rates.upper_bound AND rates.kind = 'list')), sum(n * (SELECT price FROM rates WHERE n >= rates.lower_bound AND n < rates.upper_bound AND rates.kind = 'cost')) FROM (VALUES (1), (2)) v (n)
WITH rate AS (SELECT 2 AS price) SELECT sum(revenue), sum((SELECT n * price FROM rate)) FROM (WITH rate AS (SELECT 5 AS price) SELECT n, (SELECT n * price FROM rate) AS revenue FROM (VALUES (1), (2)) v (n)) q
SELECT (SELECT n % 2), count(*) FROM generate_series(1, 5) n GROUP BY (SELECT n % 2) ORDER BY 1
SELECT (WITH c AS (SELECT n AS m) SELECT (SELECT m FROM c) FROM (VALUES (2)) inner_rows (n)) FROM (VALUES (1)) outer_rows (n)
SELECT (SELECT max(n + m) FROM (VALUES (1), (2)) inner_rows (m)) FROM (VALUES (3), (7)) outer_rows (n) ORDER BY 1
SELECT count(*) FROM requests WHERE id NOT IN ((SELECT id FROM requests WHERE id < 0))
SELECT 1 IN (((SELECT 1 WHERE false))), 1 IN ((SELECT 1 WHERE false), 2), 1 > ALL ((SELECT 5 WHERE false))
SELECT count(*) FROM requests WHERE id = ANY ((SELECT id FROM requests WHERE id < 5)) OR (id, 1) IN ((SELECT 7, 1))
SELECT count(*) FROM requests WHERE id = ANY ((SELECT array_agg(id) FROM requests WHERE id < 5)::bigint[])
