SELECT count(*) FROM requests WHERE coalesce(is_cached, NULL)
SELECT count(*) FROM requests WHERE NOT coalesce(is_cached, (SELECT NULL::boolean))
SELECT count(*) FILTER (WHERE greatest(is_cached, NULL)), count(*) FILTER (WHERE least(is_cached, NULL)), count(*) FILTER (WHERE nullif(is_cached, NULL)) FROM requests
SELECT count(*) FROM requests WHERE status = ANY (NULL::bigint[]) OR NOT status = ANY (NULL::bigint[])
SELECT sum(1 / (port > 5)::int), sum(floor(ln(port - 5))) FROM requests WHERE port > 5
SELECT sum(1 / (port > 5)::int) FILTER (WHERE port + 0 > 5), sum(100 / hops) FILTER (WHERE hops <> 0) FROM requests
SELECT floor(latency * 0), count(*) FROM requests GROUP BY 1 ORDER BY 1
SELECT floor(latency * -1), count(*) FROM requests GROUP BY 1 ORDER BY 1
SELECT CASE WHEN client << '10.1.2.0/24' THEN 1 WHEN client <<= '0.0.0.0/0' THEN 2 END, count(*) FROM requests GROUP BY 1 ORDER BY 1
SELECT count(requests.*), count(*) FROM requests
SELECT count(a.*) FROM (VALUES (1), (2)) a (n) LEFT JOIN (VALUES (1)) b (n) USING (n)
SELECT j.* FROM ((VALUES (1, 2)) a (n, x) JOIN (VALUES (1.0, 3)) b (n, y) USING (n)) j
SELECT n FROM (VALUES (1.0)) a (n) RIGHT JOIN (VALUES (1.00)) b (n) USING (n)
