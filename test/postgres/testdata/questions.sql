SELECT mode() WITHIN GROUP (ORDER BY object_id) FROM requests WHERE ts >= '2021-09-04' AND ts < '2021-09-06'
SELECT path, count(*) AS hits FROM requests GROUP BY path ORDER BY hits DESC {, path} LIMIT 15
SELECT split_part(object_id, '/', 2) AS directory, count(*) FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15
SELECT split_part(object_id, '?', 1) AS stored_path, count(*) FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15
SELECT host, object_id, count(*) FROM requests GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 15
SELECT port, mode() WITHIN GROUP (ORDER BY object_id) FROM requests GROUP BY 1 ORDER BY 1
SELECT * FROM (SELECT port, path, count(*) AS hits, row_number() OVER (PARTITION BY port ORDER BY count(*) DESC, path) AS position FROM requests GROUP BY 1, 2) ranked WHERE position <= 2 ORDER BY port, position
SELECT object_id, sum(response_bytes) AS bytes FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15
SELECT client, count(*) FROM requests WHERE ts >= '2021-03-14 01:00' AND ts < '2021-03-14 06:00' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
SELECT network(set_masklen(host(client)::inet, 16)) AS block, count(*) FROM requests WHERE status = 404 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
SELECT path, count(*) FROM requests WHERE customer = 'globex' AND status = 304 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
SELECT customer, count(*) FROM requests WHERE customer ILIKE '%ACM%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
SELECT hops, count(*) AS hits, count(DISTINCT client) AS clients FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
SELECT date_trunc('hour', ts) AS hour, status / 100 AS class, count(*) FROM requests WHERE ts >= '2021-09-04' AND ts < '2021-09-06' GROUP BY 1, 2 ORDER BY 1, 2
SELECT client, count(*) FROM requests WHERE ts >= '2021-01-01' GROUP BY 1 HAVING count(*) > 12 ORDER BY 2 DESC, 1
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY port) FROM requests
SELECT percentile_disc(ARRAY[0.25, 0.75, 0.99]) WITHIN GROUP (ORDER BY latency) FROM requests WHERE ts >= '2021-01-01'
SELECT host, percentile_disc(0.95) WITHIN GROUP (ORDER BY latency) AS slow FROM requests GROUP BY 1 ORDER BY 2 DESC, 1
SELECT port, percentile_disc(0.5) WITHIN GROUP (ORDER BY response_bytes) FROM requests GROUP BY 1 ORDER BY 1
SELECT customer, is_cached, count(*), percentile_disc(0.5) WITHIN GROUP (ORDER BY ratio) FROM requests GROUP BY 1, 2 ORDER BY 1, 2
SELECT extension, avg(response_bytes), percentile_disc(0.5) WITHIN GROUP (ORDER BY response_bytes) FROM requests GROUP BY 1 ORDER BY 1
SELECT hops, percentile_disc(0.5) WITHIN GROUP (ORDER BY response_bytes * 8 / latency) AS throughput FROM requests WHERE response_bytes BETWEEN 100 AND 1000000 AND latency > 0 GROUP BY 1 ORDER BY 1
WITH rates AS (SELECT date_bin('15 minutes', ts, '1970-01-01') AS start, sum(response_bytes) * 8 / 900 / 1e3 AS kilobits FROM requests WHERE customer = 'acme' AND ts >= '2021-01-01' GROUP BY 1) SELECT percentile_disc(0.95) WITHIN GROUP (ORDER BY kilobits) FROM rates
SELECT customer, percentile_disc(0.95) WITHIN GROUP (ORDER BY bytes) FROM (SELECT customer, date_bin('15 minutes', ts, '1970-01-01') AS start, sum(response_bytes) AS bytes FROM requests WHERE ts >= '2021-01-01' GROUP BY 1, 2) rates GROUP BY 1 ORDER BY 1
SELECT CASE WHEN latency < 0.5 THEN 'fast' WHEN latency < 5 THEN 'normal' ELSE 'slow' END AS speed, count(*) FROM requests GROUP BY 1 ORDER BY 1
SELECT path, count(*) FROM requests WHERE latency > (SELECT percentile_disc(0.75) WITHIN GROUP (ORDER BY latency) FROM requests) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
SELECT * FROM requests WHERE customer = 'acme' AND ts >= '2021-09-04 20:00' AND ts < '2021-09-05 04:00' ORDER BY ts, id
SELECT floor(extract(epoch from "ts")/3600)*3600 AS "time", "host" AS metric, avg("latency") AS "latency" FROM "public"."requests" WHERE "ts" BETWEEN '2021-09-04T00:00:00Z' AND '2021-09-06T00:00:00.123Z' GROUP BY 1, 2 ORDER BY 1, 2
SELECT customer, round(100.0 * count(*) FILTER (WHERE is_cached) / count(*), 1) AS hit_percent, pg_size_pretty(sum(port)) FROM requests GROUP BY 1 ORDER BY 1
SELECT ts::date AS day, sum(port) AS total, sum(port) - lag(sum(port)) OVER days AS change, sum(sum(port)) OVER days FROM requests GROUP BY 1 WINDOW days AS (ORDER BY ts::date) ORDER BY 1
SELECT percentile_disc(ARRAY[0.5, 0.99]) WITHIN GROUP (ORDER BY hits), count(*) FROM (SELECT count(*) AS hits FROM requests GROUP BY client) clients
SELECT public.requests.customer, string_agg(DISTINCT host, ', ' ORDER BY host) FROM public.requests WHERE requests.client << '10.0.0.0/8' GROUP BY requests.customer ORDER BY 1
SELECT customer, stddev(status), stddev_pop(response_bytes), variance(port), var_pop(hops), stddev_samp(status / 7.0) FILTER (WHERE is_cached) FROM requests GROUP BY 1 ORDER BY 1
SELECT round(stddev(latency)::numeric, 6), variance(status) FILTER (WHERE false), stddev(1), var_samp(id) FILTER (WHERE id = 5) FROM requests WHERE latency BETWEEN -100 AND 100
SELECT customer, status / 100, grouping(customer, status / 100), count(*), mode() WITHIN GROUP (ORDER BY port) FROM requests GROUP BY ROLLUP (customer, status / 100) ORDER BY 3, 1, 2
SELECT is_cached, host, count(*), rank() OVER (PARTITION BY grouping(host) ORDER BY count(*)) FROM requests GROUP BY CUBE (1, host) HAVING count(*) > 3 ORDER BY 1, 2, 3, 4
SELECT customer, is_cached, status FROM requests GROUP BY customer, GROUPING SETS ((is_cached, status), is_cached, ()) HAVING status IS NULL ORDER BY 1, 2, 3
SELECT count(*), 1 FROM requests WHERE status < -9999 AND status > 9999 GROUP BY ROLLUP (customer)
SELECT count(DISTINCT (customer, status, is_cached)), count((customer, status)) FROM requests
SELECT count(*) FILTER (WHERE (customer, status) IN (('acme', 200), ('acme', 404))), count(*) FILTER (WHERE (status, port, id) >= (304, 3, 500)), count(*) FILTER (WHERE (status, customer) <> (200, 'acme')) FROM requests
SELECT status FROM requests WHERE is_cached INTERSECT ALL SELECT status FROM requests WHERE NOT is_cached ORDER BY 1
SELECT customer FROM requests EXCEPT SELECT 'acme' INTERSECT SELECT customer FROM requests UNION ALL SELECT 'z' ORDER BY 1
SELECT status FROM requests EXCEPT ALL SELECT status FROM requests WHERE is_cached ORDER BY 1
SELECT * FROM (SELECT port, count(*) / 20 FROM requests GROUP BY 1 ORDER BY 2 DESC OFFSET 1 FETCH FIRST 3 ROWS WITH TIES) AS leaders ORDER BY 1
SELECT status FROM requests ORDER BY status FETCH FIRST 2 ROWS WITH TIES
SELECT rank(300) WITHIN GROUP (ORDER BY status), percent_rank(1.5) WITHIN GROUP (ORDER BY latency DESC), cume_dist('acme') WITHIN GROUP (ORDER BY customer) FILTER (WHERE is_cached) FROM requests
SELECT customer, array_agg(DISTINCT status), string_agg(DISTINCT host::text, ',' ORDER BY host::text DESC), count(*), count(port), sum(port), min(ts), count(DISTINCT hops) FILTER (WHERE is_cached) FROM requests GROUP BY 1 ORDER BY 1
SELECT array_agg(DISTINCT status) FILTER (WHERE is_cached), count(*), sum(status / 3.0) FROM requests
SELECT array_agg(DISTINCT status), count(*) FROM requests WHERE status < -9999 AND status > 9999
SELECT object_id, object_id SIMILAR TO '/(a|b)%', object_id NOT SIMILAR TO '%[._]_*\?%', object_id SIMILAR TO '%.j%', regexp_split_to_array(object_id, '[/.]'), regexp_split_to_array(object_id, 'a*'), format('%s: 100%% %s', object_id, count(*)) FROM requests GROUP BY 1 ORDER BY 1
SELECT n, f, to_char(n, f) FROM unnest(ARRAY[0, 0.004, -0.004, 0.5, -0.25, 7, -12.345, 100, 999.999, 1234.5, -1234567]) AS n, unnest(ARRAY['999', '000', '0999', 'FM999', 'FM00', '9,999.99', '9G990D00', 'FM999,999.99', 'FM9,999,990.00', 'fm990.09%', 'FM990.90', '990.9 %', '0,000']) AS f ORDER BY 1, 2
SELECT to_char(count(*), 'FM999,999'), to_char(max(port)::float8 / 8, '999990.999') FROM requests
SELECT ts, age(ts, '2021-01-31 13:00'), age(timestamp '2021-03-31 01:00', ts::timestamp), age(ts::date, date '2020-02-29') FROM requests ORDER BY 1
SELECT ts::date FROM requests WHERE is_cached INTERSECT SELECT ts::date FROM requests WHERE status = 404 ORDER BY 1
SELECT sum(span), avg(span), percentile_cont(ARRAY[0, 0.37, 0.5]) WITHIN GROUP (ORDER BY span), avg(span) FILTER (WHERE false) FROM (SELECT max(ts) - min(ts) AS span FROM requests GROUP BY port, customer) AS spans
SELECT customer, sum(make_interval(1, mins => status::int, days => 2)), avg(status * interval '1.5 hours'), make_interval(), make_interval(weeks => -1, secs => 0.25) FROM requests WHERE status BETWEEN 0 AND 999 GROUP BY 1 ORDER BY 1
SELECT parts[1:2], parts[2:], parts[:1], parts[-1:9], parts[3:2], parts[1:NULL] FROM (SELECT string_to_array(object_id, '/') AS parts FROM requests GROUP BY object_id ORDER BY object_id) AS split
SELECT port, count(*), array_agg(DISTINCT is_cached) FROM requests GROUP BY 1 HAVING count(DISTINCT status) > 1 AND count(*) > 2 ORDER BY 2 DESC, 1 LIMIT 5
SELECT bound, (SELECT count(*) FROM requests) FROM generate_series(0, 1, 0.25) AS bound UNION ALL SELECT *, 0 FROM generate_series(2.50, -1, -1.2) UNION ALL SELECT *, 1 FROM generate_series(0.5, 3)
SELECT customer, sum(DISTINCT status), avg(DISTINCT port), sum(DISTINCT hops) FILTER (WHERE is_cached), sum(status), count(*), count(DISTINCT host) FROM requests GROUP BY 1 ORDER BY 1
SELECT sum(DISTINCT response_bytes), sum(DISTINCT status / 8::float8), sum(DISTINCT round(status / 7.0, 2)), avg(DISTINCT status) FILTER (WHERE false), sum(DISTINCT 2) FROM requests WHERE status BETWEEN 0 AND 999
SELECT customer, sum(DISTINCT status), mode() WITHIN GROUP (ORDER BY port), sum(sum(DISTINCT status)) OVER () FROM requests GROUP BY 1 ORDER BY 1
SELECT sum(DISTINCT hits), sum(hits) FROM (SELECT count(*) AS hits FROM requests GROUP BY port) AS ports
SELECT host, round(corr(status, id)::numeric, 9), round(covar_pop(status, id)::numeric, 5), round(covar_samp(id, latency)::numeric, 5), regr_count(latency, status), round(regr_slope(latency, id)::numeric, 9), round(regr_intercept(status, id)::numeric, 6), round(regr_r2(status, id)::numeric, 9) FROM requests WHERE status BETWEEN 0 AND 999 AND latency BETWEEN -100 AND 100 GROUP BY 1 ORDER BY 1
SELECT round(regr_avgx(status, hops)::numeric, 6), round(regr_avgy(status, hops)::numeric, 6), round(regr_sxx(status, id)::numeric), round(regr_syy(status, id)::numeric), round(regr_sxy(status, id)::numeric), corr(id, id), corr(1, id), regr_r2(1, id), regr_r2(id, 1), regr_slope(id, 1), covar_samp(id, id) FILTER (WHERE id = (SELECT min(id) FROM requests)), corr(id, id) FILTER (WHERE false), regr_count(id, id) FILTER (WHERE false) FROM requests WHERE status IS NULL OR status BETWEEN 0 AND 999
SELECT ts::time, (ts AT TIME ZONE 'Asia/Kathmandu')::time, ts::time + interval '1 day 5 hours', ts::time - interval '25:00:01', ts::time - time '12:00', ts::date + time '24:00', extract(epoch FROM ts::time), date_part('hour', ts::time), ts::time::interval, ts::time::text FROM requests ORDER BY requests.ts
SELECT count(*), min(ts::time), max(ts::time), percentile_disc(0.5) WITHIN GROUP (ORDER BY ts::time), mode() WITHIN GROUP (ORDER BY ts::time) FROM requests WHERE ts::time BETWEEN '01:00' AND time without time zone '5:30 pm'
SELECT date_trunc('hour', ts)::time AS hour, count(*) FROM requests WHERE ts::time < interval '20 hours' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5
SELECT count(*), make_timestamp(2021, 9, 5, 0, 30, 1.25), make_time(8, 15, 23.5), make_timestamptz(2021, 9, 5, 0, 30, 0), make_timestamptz(2021, 1, 2, 24, 0, 0, '-05:30') FROM requests WHERE ts >= make_timestamptz(2021, 3, 14, 2, 30, 0, 'America/New_York')
SELECT to_date(to_char(ts, 'YYYYMMDD'), 'YYYYMMDD'), to_timestamp(to_char(ts, 'DD/Mon/YYYY:HH24:MI:SS.US') || ' -0330', 'DD/Mon/YYYY:HH24:MI:SS.US TZHTZM'), to_timestamp(to_char(ts, 'Day, FMMonth FMDD YY HH12:MI AM'), 'Day, Month DD YY HH12:MI AM'), count(*) FROM requests GROUP BY 1, 2, 3 ORDER BY 2, 1, 3
SELECT customer, status, count(*) FROM requests WHERE (customer, status) IN (SELECT customer, status FROM requests GROUP BY 1, 2 ORDER BY count(*) DESC, 1, 2 LIMIT 9) GROUP BY 1, 2 ORDER BY 1, 2
SELECT (customer, status, is_cached) IN (SELECT customer, status, is_cached FROM requests WHERE id % 97 = 0), (port, host) NOT IN (SELECT port::bigint, host FROM requests WHERE id % 31 = 0 AND port > 0 AND host > ''), (id, id) IN (SELECT 1, 2 WHERE false), count(*) FROM requests GROUP BY 1, 2, 3 ORDER BY 1, 2, 3
SELECT date_trunc('hour', ts) AS hour, sum(count(*)) OVER (ORDER BY date_trunc('hour', ts) RANGE BETWEEN interval '1 day' PRECEDING AND CURRENT ROW), max(count(*)) OVER (ORDER BY date_trunc('hour', ts) DESC NULLS LAST RANGE BETWEEN '2 hours' FOLLOWING AND UNBOUNDED FOLLOWING) FROM requests GROUP BY 1 ORDER BY 1
SELECT is_cached, status, count(*) OVER (PARTITION BY is_cached ORDER BY status RANGE BETWEEN 100 PRECEDING AND 4 FOLLOWING), first_value(status) OVER (ORDER BY status DESC RANGE BETWEEN 200 PRECEDING AND 1 PRECEDING), count(*) OVER (ORDER BY status / 7.0 NULLS FIRST RANGE 1.5 PRECEDING) FROM requests GROUP BY 1, 2 ORDER BY 1, 2
SELECT day, latency, count(*) OVER (ORDER BY day RANGE BETWEEN UNBOUNDED PRECEDING AND interval '1 month' PRECEDING), count(*) OVER (ORDER BY latency RANGE BETWEEN 0.5 PRECEDING AND 0.5 FOLLOWING) FROM (SELECT ts::date AS day, latency FROM requests GROUP BY 1, 2) AS pairs ORDER BY 1, 2
SELECT (regexp_matches(object_id, '\.([a-z]+)'))[1] AS extension, count(*) FROM requests GROUP BY 1 ORDER BY 2 DESC, 1
SELECT object_id, regexp_matches(object_id, '(A)(.)', 'i'), regexp_matches(object_id, '\?'), count(*), rank() OVER (ORDER BY object_id) FROM requests GROUP BY 1 ORDER BY 1
SELECT parts[1], count(*) FROM (SELECT regexp_matches(object_id, '^/([a-z]*)') AS parts FROM requests) AS matched GROUP BY 1 ORDER BY 1
SELECT DISTINCT ON (customer) customer, object_id, response_bytes FROM requests ORDER BY customer, response_bytes DESC, id
SELECT * FROM (SELECT host, id, latency, row_number() OVER (PARTITION BY host, ts::date ORDER BY latency DESC NULLS LAST, id) AS position FROM requests WHERE is_cached) AS ranked WHERE position BETWEEN 2 AND 3 ORDER BY id
SELECT count(*), max(id) FROM (SELECT id, row_number() OVER (ORDER BY status, id) AS position FROM requests) AS ranked WHERE position < 40
SELECT floor(log(2, port)), floor(ln(response_bytes) / ln(2)), width_bucket(latency, 0, 10, 4), (1000 - id) / 300, count(*) FROM requests WHERE port > 0 AND response_bytes > 0 AND latency BETWEEN -100 AND 100 GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3, 4
SELECT DATE_TRUNC('hour', ts) AS ts, customer AS customer, status AS status, sum(id) AS b FROM public.requests JOIN (SELECT customer AS customer__, status AS status__, sum(id) AS mme_inner__ FROM public.requests WHERE customer > '' AND status > 0 GROUP BY customer, status ORDER BY mme_inner__ DESC LIMIT 5) AS series_limit ON customer = customer__ AND status = status__ GROUP BY DATE_TRUNC('hour', ts), customer, status ORDER BY b DESC, 1, 2, 3 LIMIT 50000 -- A chart of Superset with a series limit.
