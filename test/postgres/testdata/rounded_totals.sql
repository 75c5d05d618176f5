SELECT customer, (sum(hops) * 0.0001)::bigint AS amount FROM requests GROUP BY 1 ORDER BY amount DESC, customer LIMIT 1
SELECT port, (count(*) * 0.001)::bigint AS amount FROM requests GROUP BY 1 ORDER BY amount DESC, port DESC LIMIT 2 OFFSET 1
SELECT count(*) FROM (SELECT port FROM requests GROUP BY 1 ORDER BY (count(*) * 0.0001)::bigint DESC FETCH FIRST 1 ROW WITH TIES) q
SELECT count(*) FROM (SELECT rank() OVER (ORDER BY (sum(hops) * 0.0001)::bigint * 2.0 DESC) AS r FROM requests GROUP BY customer) q WHERE r = 1
SELECT DISTINCT ON (status) status, customer FROM requests GROUP BY 1, 2 ORDER BY status, (count(*) * 0.001)::bigint DESC, customer
SELECT customer, (sum(id) * 8)::bigint FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
SELECT customer FROM requests GROUP BY 1 ORDER BY sum(id) * 0 DESC, 1 LIMIT 2
SELECT customer FROM requests GROUP BY 1 ORDER BY sum(id) * -1 DESC, 1 LIMIT 2
SELECT customer FROM requests GROUP BY 1 ORDER BY count(*) / 1000 DESC, 1 LIMIT 2
SELECT customer FROM requests GROUP BY 1 ORDER BY (count(*) * 0.0001)::numeric(5) DESC, 1 LIMIT 2
SELECT id FROM requests GROUP BY 1 ORDER BY sum(id + 4000000000000000000)::float8::bigint DESC, 1 LIMIT 2
SELECT port FROM requests GROUP BY 1 HAVING (count(*) * 0.1)::bigint >= 2 ORDER BY 1
SELECT port FROM requests GROUP BY 1 HAVING count(*) < 20 ORDER BY count(*) DESC, 1 LIMIT 3
SELECT port, lead(count(*)) OVER (ORDER BY count(*) DESC, port) FROM requests GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 3
SELECT port, sum(count(*)) OVER () FROM requests GROUP BY 1 HAVING count(*) > 20 ORDER BY count(*) DESC, 1 LIMIT 3
