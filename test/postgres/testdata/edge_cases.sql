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
