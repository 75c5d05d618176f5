SELECT unnest(string_to_array(object_id, '/')) AS part, count(*) FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 4
SELECT unnest(string_to_array(object_id, '/')) AS part, sum(port), rank() OVER (ORDER BY sum(port)) FROM requests GROUP BY part HAVING count(*) >= 30 ORDER BY count(*), 1
SELECT count(*) FROM requests GROUP BY unnest(ARRAY[hops, status]) ORDER BY 1
SELECT generate_subscripts(string_to_array(object_id, '/'), 1), unnest(ARRAY[hops, 1]), count(*) FROM requests GROUP BY 1, 2 ORDER BY 1, 2
SELECT unnest(ARRAY[hops, 1]), unnest(ARRAY[min(id), max(id)]) FROM requests GROUP BY 1 ORDER BY 1, 2
SELECT unnest(ARRAY[hops, 1]), count(*) FROM requests GROUP BY hops ORDER BY 1, 2
SELECT unnest(ARRAY[1, 2, 1]), count(*) FROM requests GROUP BY 1 ORDER BY 1
SELECT unnest(ARRAY[hops, 1]), is_cached, count(*) FROM requests GROUP BY ROLLUP (1, 2) ORDER BY 1, 2, 3
SELECT hops, unnest(ARRAY[min(id), max(id)]) FROM requests GROUP BY ROLLUP (1) ORDER BY 1, 2
SELECT DISTINCT ON (1) unnest(string_to_array(object_id, '/')) FROM requests ORDER BY 1
SELECT DISTINCT ON (hops) hops, id, unnest(ARRAY[port, status]) FROM requests ORDER BY hops, id DESC
SELECT count(*) FROM (SELECT DISTINCT ON (hops) hops, unnest(ARRAY[port, status]) FROM requests) q
SELECT DISTINCT ON (hops) hops, unnest(ARRAY[port, status]) FROM requests ORDER BY 1, 2
SELECT -id AS id, unnest(ARRAY[hops]) FROM requests ORDER BY id + 0 LIMIT 3
SELECT id, count(*) OVER (), unnest(ARRAY[1, 2]) FROM requests ORDER BY 1, 3 LIMIT 3
SELECT DISTINCT ON (port) port, regexp_matches(object_id, 'a') FROM requests ORDER BY port, id
SELECT count(*) FROM (SELECT DISTINCT ON (port) port, regexp_matches(object_id, 'a') FROM requests) q
SELECT DISTINCT ON (port) port, regexp_matches(object_id, 'a.') FROM requests ORDER BY 1, 2
SELECT unnest(regexp_matches(object_id, '(a)(.)')), count(*) FROM requests GROUP BY 1 ORDER BY 1
SELECT DISTINCT unnest(string_to_array(object_id, '/')), hops, 'a' FROM requests ORDER BY 1 DESC, hops LIMIT 9 OFFSET 1
SELECT DISTINCT unnest(ARRAY[hops, 1]), count(*) OVER () FROM requests ORDER BY 1
SELECT unnest(ARRAY[r, 1]), percentile_disc(0.5) WITHIN GROUP (ORDER BY id) FROM (SELECT id, rank() OVER (PARTITION BY hops ORDER BY status) AS r FROM requests) q GROUP BY ROLLUP (1) ORDER BY 1, 2
SELECT unnest(ARRAY[hops, 1]), sum(count(*)) OVER (), avg(port), variance(port), string_agg(DISTINCT host, ',') FROM requests GROUP BY 1 ORDER BY 1
SELECT unnest(ARRAY[hops, 1]), array_agg(id ORDER BY id) FROM requests WHERE id < 9 GROUP BY 1 ORDER BY 1
