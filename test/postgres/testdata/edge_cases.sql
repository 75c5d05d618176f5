SELECT 1, -2 AS b, 'a''b' c, NULL, 1.50, 1e3, 1.5e-3, 7 / 2, -7 / 2, 1.5 * 2.25, - - 3, 2 -- comment
SELECT /* a /* nested */ comment */ E'a\\b\n', 'a\b', '' AS "Mixed ""Case"""
SELECT '12'::bigint, ' 1.5 '::float8, 2.5::bigint, 3.5::float8::bigint, 2.5::float8::bigint, 1e15::float8, 0.0001::float8, 12::text
SELECT 9223372036854775808, -9223372036854775808, coalesce(NULL, 3), 0.1::float8 + 0.2
SELECT 9223372036854775807 + 1
SELECT 1 / 0
SELECT 1e308::float8 * 10
SELECT 'x'::bigint
SELECT '1.5'::bigint
SELECT 1 WHERE false
SELECT count(*) WHERE 1<-1
SELECT 1 LIMIT -1
SELECT 1 LIMIT NULL OFFSET 1
SELECT 1 LIMIT ALL
SELECT 1abc
SELECT 'unterminated
SELECT timestamptz '2021-09-05', timestamptz '2021-09-04 24:00', timestamptz '2021-06-30 23:59:60', timestamptz '2021/09/05 12:00:00.1234565z'
SELECT timestamptz '0001-01-01 00:00Z', timestamptz '9999-12-31 23:59:59.999999Z', timestamptz '1880-01-01', timestamptz 'epoch', timestamp 'epoch'
SELECT timestamptz '2021-09-05 12:00 +5:45', timestamptz '2021-09-05 12:00-0330', timestamptz '2021-09-05+02', timestamptz '2021-09-05T12:00:00 utc', timestamp '2021-09-05 12:00+02'
SELECT timestamptz '2021-02-29'
SELECT timestamptz '2021-13-01'
SELECT timestamptz '2021-01-01 24:00:01'
SELECT timestamptz '2021-01-01 12:00+16'
SELECT timestamptz '2021-01-01 12:00 Mars/Olympus'
SELECT timestamptz '2400-09-03 12:00Z', date_trunc('day', timestamptz '2048-12-31 12:00Z'), date_trunc('week', timestamptz '1969-12-28 12:00Z')
SELECT date '2020-01-31' + interval '1 month', date '2020-02-29' - interval '1 year', date '2021-03-01' - date '2020-03-01', 1 + date '2021-01-01'
SELECT timestamptz '2021-09-04' + '1 day', timestamptz '2021-09-04 12:00' + (timestamptz '2021-09-07' - timestamptz '2021-09-03')
SELECT timestamptz '2021-09-04' - '1 day'
SELECT date '2021-09-04' + interval '1 fortnight'
SELECT date '2021-09-04' + interval ''
SELECT date '2021-09-04' + interval '1.2.3 days'
SELECT date '2021-09-04' + interval '-1 day 2 hours', date '2021-09-04' + interval '-1:30', date '2021-09-04' + -interval '1.1 mons'
SELECT to_timestamp(1630814400.25), to_timestamp(-1), timezone('Asia/Tokyo', timestamptz '2021-09-05')
SELECT date_bin('1 month', timestamptz '2021-09-05', timestamptz '2021-01-01')
SELECT date_bin('0 s', timestamptz '2021-09-05', timestamptz '2021-01-01')
SELECT date_bin('7 min', timestamptz '2020-09-05', timestamptz '2021-01-01 00:00:01')
SELECT count(*) FROM requests WHERE current_date = 'today' AND 'tomorrow'::timestamptz > now() AND localtimestamp > 'yesterday'
SELECT count(*), count(1), count(ts), sum(status), min(ts), mode() WITHIN GROUP (ORDER BY status), percentile_disc(0.5) WITHIN GROUP (ORDER BY status) FROM requests WHERE false
SELECT status, count(*) FROM requests WHERE false GROUP BY status ORDER BY 2 DESC LIMIT 1
SELECT count(*) FROM requests HAVING count(*) < 0
SELECT COUNT(*), Max("status"), 'x' AS label FROM Requests WHERE requests.customer COLLATE "C" >= 'a'
SELECT count(*) FROM requests WHERE customer >= '' AND NOT customer < '' AND status <= 9223372036854775807
SELECT count(*) FROM requests WHERE response_bytes > 9223372036854775807 OR response_bytes < -9223372036854775808 OR latency > 'NaN'
SELECT count(*) FROM requests WHERE response_bytes = 9007199254740993 OR latency = 'NaN' OR latency = -0.0
SELECT count(*) FROM requests WHERE ts IN ('2021-09-05 04:00Z', '2021-01-01 00:00Z') OR status NOT IN (200, NULL)
SELECT count(*) FROM requests WHERE customer = 1
SELECT count(*) FROM requests WHERE status = 'abc'
SELECT count(*) FROM requests WHERE ts > 5
SELECT count(*) FROM requests WHERE status
SELECT count(*) FROM requests WHERE status LIKE '2%'
SELECT count(*) FROM requests WHERE object_id LIKE '/\'
SELECT count(*) FROM requests WHERE count(*) > 1
SELECT count(*) FROM requests WHERE "Status" = 1
SELECT count(*) FROM requests r WHERE requests.status = 1
SELECT count(*) FROM missing
SELECT sum(customer) FROM requests
SELECT sum(*) FROM requests
SELECT max(count(*)) FROM requests
SELECT status, count(*) FROM requests
SELECT ts, count(*) FROM requests GROUP BY date_trunc('day', ts)
SELECT percentile_disc(1.5) WITHIN GROUP (ORDER BY status) FROM requests
SELECT count(*) FROM requests GROUP BY 2
SELECT count(*) FROM requests GROUP BY status ORDER BY 0
SELECT count(*), count(ts) FROM requests GROUP BY status ORDER BY count
SELECT count(*) FROM requests GROUP BY status, status ORDER BY status DESC
SELECT count(*) AS status FROM requests GROUP BY status ORDER BY status DESC, requests.status LIMIT 3
SELECT status FROM requests GROUP BY status ORDER BY count(*) DESC, status DESC LIMIT 3
SELECT coalesce(customer, 'none'), count(*) FROM requests GROUP BY customer ORDER BY 2 DESC, 1 LIMIT 5
SELECT customer FROM requests GROUP BY customer HAVING customer LIKE 'a%' OR customer IS NULL ORDER BY 1
SELECT DISTINCT status FROM requests ORDER BY customer
SELECT DISTINCT status FROM requests ORDER BY count(*)
SELECT count(*), count(object_id) FROM (SELECT DISTINCT object_id FROM requests) objects
SELECT * FROM (SELECT status, count(*) FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3) t ORDER BY status
SELECT date_trunc('month', day), max(n) FROM (SELECT date_trunc('day', ts) AS day, count(*) n FROM requests GROUP BY 1) t WHERE n > 2 GROUP BY 1 ORDER BY 1
SELECT max(m) FROM (SELECT status, min(n) m FROM (SELECT status, customer, count(*) n FROM requests GROUP BY 1, 2) a GROUP BY 1) b
SELECT * FROM generate_series(timestamptz '2021-09-03', '2021-09-08', '1 day') day LEFT JOIN (SELECT status, date_trunc('day', ts) AS day, count(*) FROM requests GROUP BY 1, 2) t USING (day) ORDER BY 1, 2
SELECT count(*), count(n) FROM generate_series(date '2021-01-31', date '2021-12-31', interval '1 month') g LEFT JOIN (SELECT ts, count(*) n FROM requests GROUP BY 1) t ON g = ts
SELECT count(*) FROM generate_series(timestamptz '2021-01-02', '2021-01-01', '1 day') g LEFT JOIN (SELECT ts FROM requests GROUP BY 1) t ON g = ts
SELECT customer, date_trunc('day', ts, 'America/New_York') AS day, count(*), sum(response_bytes) FROM requests WHERE ts >= date_trunc('month', timestamptz '2021-04-20', 'America/New_York') GROUP BY customer, day ORDER BY customer, day
SELECT object_id, sum(response_bytes) AS bytes FROM requests GROUP BY object_id ORDER BY bytes DESC NULLS LAST, 1 LIMIT 100
SELECT percentile_disc(0.95) WITHIN GROUP (ORDER BY coalesce(bytes, 0)) FROM generate_series(timestamptz '2021-04-01', timestamptz '2021-05-01' - interval '5 minutes', interval '5 minutes') AS intervals(start) LEFT JOIN ( SELECT date_bin('5 minutes', ts, '2021-04-01') AS start, sum(response_bytes) AS bytes FROM requests WHERE customer = 'acme' AND ts >= '2021-04-01' AND ts < '2021-05-01' GROUP BY 1 ) AS traffic USING (start)
SELECT percentile_disc(0.9990234375) WITHIN GROUP (ORDER BY coalesce(bytes, 0)) FROM generate_series(timestamptz '2021-04-01', timestamptz '2021-05-01' - interval '5 minutes', interval '5 minutes') AS intervals(start) LEFT JOIN ( SELECT date_bin('5 minutes', ts, '2021-04-01') AS start, sum(response_bytes) AS bytes FROM requests WHERE customer = 'acme' AND ts >= '2021-04-01' AND ts < '2021-05-01' GROUP BY 1 ) AS traffic USING (start)
SELECT 2147483647 + 1
SELECT -2147483648, 32767::smallint, 2147483648, 5 % -2, -5 / 2, 2 ^ 3 ^ 2, -2 ^ 2, 1 + 2 * 3 || 'a', true, NOT true IS NULL, ~ 5, @ -3
SELECT (-2147483648)::int / -1
SELECT 32768::smallint
SELECT 1 / 3.0, 10 / 4.0, 1e20 / 3, 1 / 3e20, 0 / 7.5, 9999 / 10000.0, 10000 / 9999.0, 2.0 ^ 10, 2 ^ 0.5::numeric, 0.0 ^ 0, 10.0 ^ -3, div(7.5, 2), 7.5 % -2
SELECT 'NaN'::numeric + 1, 'Infinity'::numeric * -2, 1 / 'inf'::numeric, round('NaN'::numeric, 2), 'NaN'::numeric > 'Infinity', 1.0 = 1.00, round(-0.4), round(1250, -2), 1e-3::numeric(5, 4)
SELECT log(1000), log(1e15::float8), ln(1::float8), log(2, 1024), log(1000.0), sqrt(2.0), exp(1.0), exp(1::float8), pi(), 10 ^ 15, 10 ^ -5, (-2) ^ 3
SELECT (-8) ^ 0.5::float8
SELECT ln(0)
SELECT 1e6::real, 123456.7::real, 0.0001::real, 0.00001::real, 1.17549435e-38::real, 0.1::real::float8, 0.1::real::numeric, 16777217::real, 'nan'::real
SELECT 1e39::real
SELECT '1e-50'::real
SELECT 'YES'::bool, ' of '::boolean, 5::boolean, true::text, concat(true), true || 'a', 'a' || 1.50 || NULL
SELECT inet '10.1/16', inet '::ffff:1.2.3.4', inet '::1.2.3.4', inet '2001:DB8:0:0:1:0:0:1/64', inet '1:0:2:3:4:5:6:7', inet '010.1.1.1', cidr '10.0.0.0/8', inet '1.2.3.4'::text
SELECT inet '1.2.3'
SELECT inet '1.2.3.4/33'
SELECT cidr '10.0.0.1/8'
SELECT ARRAY[1, 2.5, NULL], ARRAY['a b', '', 'NULL', 'x"y\z'], '{1, "2" ,NULL}'::int[], ARRAY[]::text[], ARRAY[timestamptz '2021-01-01'], (ARRAY[4, 5])[2], cardinality(ARRAY[1]), array_to_string(ARRAY[1, NULL, 3], '-')
SELECT 1 = ANY ('{1,2}'), 3 = ANY (ARRAY[1, NULL]), NULL = ANY ('{}'::text[]), 2 > ALL (ARRAY[0, 1]), 'a' NOT LIKE ALL (ARRAY['b%', 'c%']), 1 <> ALL (SELECT 2)
SELECT interval '1 year 14 mons -3 days 04:05:06.7', interval '-1 mon 1 day -00:00:01', interval '0', interval '100 hours', interval '1 mon' / 7, interval '1 day' = interval '24 hours'
SELECT nullif(1, 1.0), nullif(2, 1.5), nullif(2::smallint, 1), greatest(1, 2.5, NULL), CASE WHEN false THEN 1 / 0 ELSE 2 END, coalesce(1, 1 / 0), make_date(2021, 2, 28), $a$it's$a$
SELECT regexp_replace('aab', 'a*', '-', 'g'), regexp_replace('ab', '$', '-', 'g'), regexp_replace('ab', 'b?$', '-', 'g'), regexp_match('xab', '(a|ab)(c)?'), 'É' ~* 'é', E'a\nb' ~ 'a.b', 'a]' ~ '[]]', substring('abc' FROM 'x')
SELECT * FROM (VALUES (1, 'a'), (2.5, NULL)) v(n) ORDER BY 1 DESC
SELECT n, m FROM generate_series(1, 3) n, generate_series(10, 1, -4) AS s(m), unnest(ARRAY['a']) u WHERE n < m ORDER BY 1, 2
SELECT * FROM generate_series(timestamp '2021-09-04', '2021-09-06', '1 day'), lower('A')
SELECT n, (SELECT max(m) FROM generate_series(1, 5) m WHERE m < n), EXISTS (SELECT 1 WHERE n = 2), ARRAY(SELECT generate_series FROM generate_series(1, n)) FROM generate_series(1, 3) n ORDER BY n
SELECT NULL UNION SELECT 1 UNION ALL (SELECT 1 LIMIT 1) ORDER BY 1
WITH a(x) AS (SELECT 1), b AS (SELECT x + 1 AS y FROM a) SELECT a.*, b.* FROM a CROSS JOIN b
WITH requests AS (SELECT count(*) FROM requests) SELECT * FROM requests
SELECT 'all' AS label, count(*) FROM requests WHERE false GROUP BY 1
SELECT label, count(*) FROM (SELECT 'all' AS label FROM requests) q GROUP BY label
SELECT count(*) FROM requests HAVING false
SELECT 1 FROM requests HAVING true
SELECT sum(1), count(1), count(NULL), min('a'), avg(2), count(*) FILTER (WHERE false) FROM requests
SELECT percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY port), percentile_cont(0.5) WITHIN GROUP (ORDER BY port), avg(port), array_agg(port) FROM requests WHERE id < 0
SELECT percentile_disc('{}'::float8[]) WITHIN GROUP (ORDER BY port), percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY port) FROM requests
SELECT host, status, count(*) FROM requests GROUP BY (host, status) ORDER BY 1, 2
SELECT sum(port / hops) FROM requests WHERE hops <> 0
SELECT count(*) FROM requests WHERE hops <> 0 AND port / hops > 5
SELECT count(*) FROM requests WHERE hops = 0 OR port / hops > 5
SELECT sum(port / hops) FILTER (WHERE hops > 0) FROM requests
SELECT sum(port / hops) FROM requests
SELECT count(*) FROM requests WHERE id < 0 AND port > 1 / 0
SELECT count(*) FROM requests WHERE ratio = 0.1 OR ratio IN (0.125, 0.1) OR ratio = '0.25' OR hops = 100000 OR port < 5000000000
SELECT count(*) FROM (SELECT * FROM requests ORDER BY id DESC LIMIT 50) latest WHERE is_cached
SELECT id, row_number() OVER (PARTITION BY customer ORDER BY id) FROM requests WHERE id < 40 ORDER BY id
SELECT DISTINCT ON (customer) customer, id FROM requests ORDER BY customer, id DESC
SELECT DISTINCT ON (customer) customer, id FROM requests ORDER BY id
SELECT EXISTS (SELECT * FROM requests WHERE status = 404), EXISTS (SELECT 1 FROM requests WHERE status = 1), (SELECT id FROM requests WHERE id < 0)
SELECT date_trunc('day', ts)::date, date_trunc('month', ts AT TIME ZONE 'Asia/Tokyo'), count(*) FROM requests GROUP BY 1, 2 HAVING date_trunc('day', ts)::date > '2021-04-03' ORDER BY 1, 2
WITH RECURSIVE q(n, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT n + 1, path || n FROM q WHERE n < 4) SELECT * FROM q ORDER BY n
WITH RECURSIVE q(n) AS (VALUES (0), (0) UNION SELECT (n + 2) % 6 FROM q), r AS (SELECT max(n) FROM q) SELECT * FROM q, r ORDER BY n
SELECT ARRAY[1] || ARRAY[2.5], 0 || ARRAY[1], NULL::int[] || NULL::int[], ARRAY['a'] || '{b}', 5::oid = 5, '7'::oid::bigint
SELECT host, unnest(ARRAY[0.5, 0.75]) AS fraction, unnest(percentile_disc(ARRAY[0.5, 0.75]) WITHIN GROUP (ORDER BY port)) FROM requests GROUP BY 1 ORDER BY 1, 2
SELECT unnest(ARRAY['a']), generate_subscripts(ARRAY[7, 8, 9], 1), unnest(NULL::int[]) ORDER BY 2 DESC LIMIT 3
SELECT time '24:00', '12:00 am'::time, '12:30 PM'::time, '1:02:03.4567891'::time, '23:59:60'::time, interval '-1 hour'::time, extract(hour FROM time '24:00'), '10:00'::time
SELECT '24:00:01'::time
SELECT '13:00 pm'::time
SELECT extract(day FROM time '10:00')
SELECT date '2021-01-01'::time
SELECT make_time(10, 60, 0)
SELECT make_timestamp(2021, 2, 29, 0, 0, 0)
SELECT make_timestamptz(2021, 2, 1, 0, 0, 0, 'Nowhere/City')
SELECT to_date('2021/3/4', 'YYYY-MM-DD'), to_date('  04 mar   69', 'DD MON YY'), to_date('2021-03', 'YYYY-MM-DD'), to_date('2021-03-04 rest', 'YYYY-MM-DD'), to_date('y2021m3', '"y"YYYY"m"MM'), to_date('3 4', 'MM DD'), to_date('1.2.995', 'DD.MM.YY'), to_date('2021 JUNE', 'YYYY///Month')
SELECT to_timestamp('2021-09-05T00:30:00.5', 'YYYY-MM-DD"T"HH24:MI:SS.MS'), to_timestamp('2021 12:05 am', 'YYYY HH:MI PM'), to_timestamp('2000 -10', 'YYYY TZH'), to_timestamp('2000  -10', 'YYYY  TZH'), to_timestamp('2000 +02:30', 'YYYY TZH:TZM'), to_timestamp('Sun 20210905 7', 'Dy YYYYMMDD HH24')
SELECT to_date('2021-02-29', 'YYYY-MM-DD')
SELECT to_date('2021-13-01', 'YYYY-MM-DD')
SELECT to_date('202113', 'YYYYMMDD')
SELECT to_date('2021-xx', 'YYYY-MM')
SELECT to_date('2021 3 Apr', 'YYYY MM Mon')
SELECT to_timestamp('2021 13', 'YYYY HH12')
SELECT to_timestamp('2021 24', 'YYYY HH24')
SELECT * FROM generate_series(0.5, 1, 0)
SELECT * FROM generate_series(0.5, 'NaN', 1)
SELECT count(*) OVER (ORDER BY status RANGE -1 PRECEDING) FROM requests
SELECT count(*) OVER (ORDER BY status RANGE 0.5 PRECEDING) FROM requests
SELECT count(*) OVER (ORDER BY status, id RANGE 1 PRECEDING) FROM requests
SELECT count(*) OVER (ORDER BY customer RANGE 1 PRECEDING) FROM requests
SELECT count(*) FROM requests WHERE (status, id) IN (SELECT 1)
SELECT count(*) FROM requests WHERE (status, id) IN (SELECT 1, customer FROM requests WHERE false)
SELECT count(*) FROM requests WHERE regexp_matches(object_id, 'a') IS NULL
SELECT corr(customer, id) FROM requests
SELECT ARRAY['2025-11-02', NULL]::timestamptz[], ARRAY['1.50', 2]::numeric[], ARRAY[1, 2.5]::int[], ARRAY[date '2021-01-01', timestamptz '2021-01-02 03:04Z']::text[], ARRAY[NULL]::int[]
