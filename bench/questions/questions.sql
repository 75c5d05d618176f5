-- A question is a line with its name and a line of SQL. A third line is DuckDB's SQL, where that must differ.

-- daily_mode
SELECT mode() WITHIN GROUP (ORDER BY url) FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-10'
SELECT url FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-10' GROUP BY url ORDER BY count(*) DESC, url LIMIT 1

-- top_paths
SELECT path, count(*) AS total FROM requests GROUP BY path ORDER BY total DESC, path LIMIT 20

-- top_url_prefixes
SELECT split_part(url, '?', 1) AS prefix, count(*) AS total FROM requests GROUP BY prefix ORDER BY total DESC, prefix LIMIT 20

-- top_host_path_pairs
SELECT host, path, count(*) AS total FROM requests GROUP BY host, path ORDER BY total DESC, host, path LIMIT 20

-- customer_mode
SELECT customer, mode() WITHIN GROUP (ORDER BY path) FROM requests GROUP BY customer ORDER BY customer
SELECT customer, arg_min(path, (-total, path)) FROM (SELECT customer, path, count(*) AS total FROM requests GROUP BY ALL) GROUP BY customer ORDER BY customer

-- customer_top3
SELECT * FROM (SELECT customer, path, count(*) AS total, row_number() OVER (PARTITION BY customer ORDER BY count(*) DESC, path) AS path_rank FROM requests GROUP BY customer, path) AS ranked WHERE path_rank <= 3 ORDER BY customer, path_rank

-- top_paths_by_bytes
SELECT path, sum(response_bytes) AS total FROM requests GROUP BY path ORDER BY total DESC, path LIMIT 20

-- hourly_top_clients
SELECT client_ip, count(*) AS total FROM requests WHERE ts >= '2026-12-09 14:00:00' AND ts < '2026-12-09 15:00:00' GROUP BY client_ip ORDER BY total DESC, client_ip LIMIT 10

-- top_denied_networks
SELECT network(set_masklen(client_ip::inet, 24)) AS subnet, count(*) AS total FROM requests WHERE status = 403 GROUP BY subnet ORDER BY total DESC, subnet LIMIT 10
SELECT prefix || '0/24', total FROM (SELECT rtrim(client_ip, '0123456789') AS prefix, count(*) AS total FROM requests WHERE status = 403 GROUP BY prefix ORDER BY total DESC, prefix LIMIT 10)

-- customer_missing_paths
SELECT path, count(*) AS total FROM requests WHERE customer = 'cust0003' AND status = 404 GROUP BY path ORDER BY total DESC, path LIMIT 10

-- top_bots
SELECT user_agent, count(*) AS total FROM requests WHERE user_agent ILIKE '%bot%' GROUP BY user_agent ORDER BY total DESC, user_agent LIMIT 10

-- asn_distinct_clients
SELECT asn, count(*) AS total, count(DISTINCT client_ip) FROM requests GROUP BY asn ORDER BY total DESC, asn LIMIT 10

-- hourly_status_classes
SELECT date_trunc('hour', ts) AS start, status / 100 AS status_class, count(*) FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-10' GROUP BY start, status_class ORDER BY start, status_class
SELECT time_bucket(interval '1 hour', ts) AS start, status // 100 AS status_class, count(*) FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-10' GROUP BY start, status_class ORDER BY start, status_class

-- clients_over_threshold
SELECT client_ip, count(*) AS total FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-10' GROUP BY client_ip HAVING count(*) > 200 ORDER BY total DESC, client_ip

-- continuous_median
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY response_bytes) FROM requests

-- percentile_array
SELECT percentile_disc(ARRAY[0.5, 0.95, 0.99]) WITHIN GROUP (ORDER BY ttfb) FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-10'
SELECT '{' || array_to_string(quantile_disc(ttfb, [0.5, 0.95, 0.99]), ',') || '}' FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-10'

-- pop_p95
SELECT pop, percentile_disc(0.95) WITHIN GROUP (ORDER BY ttfb) AS latency FROM requests GROUP BY pop ORDER BY latency DESC, pop

-- customer_median
SELECT customer, percentile_disc(0.5) WITHIN GROUP (ORDER BY response_bytes) FROM requests GROUP BY customer ORDER BY customer

-- country_cache_median
SELECT country, cache_status, count(*), percentile_disc(0.5) WITHIN GROUP (ORDER BY ttfb) FROM requests GROUP BY country, cache_status ORDER BY country, cache_status

-- mean_and_median
SELECT content_type, avg(response_bytes), percentile_disc(0.5) WITHIN GROUP (ORDER BY response_bytes) FROM requests GROUP BY content_type ORDER BY content_type

-- asn_throughput
SELECT asn, percentile_disc(0.5) WITHIN GROUP (ORDER BY response_bytes * 8 / time_taken) FROM requests WHERE country = 'DE' AND response_bytes > 1000000 GROUP BY asn ORDER BY asn

-- billed_rate
WITH rates AS (SELECT date_bin('5 minutes', ts, '2026-01-01'), sum(response_bytes) * 8 / 300 / 1e6 AS megabits FROM requests WHERE customer = 'cust0001' AND ts >= '2026-12-01' AND ts < '2027-01-01' GROUP BY 1) SELECT percentile_disc(0.95) WITHIN GROUP (ORDER BY megabits) FROM rates
WITH rates AS (SELECT epoch_us(ts) // 300000000, sum(response_bytes) * 8 / 300 / 1e6 AS megabits FROM requests WHERE customer = 'cust0001' AND ts >= '2026-12-01' AND ts < '2027-01-01' GROUP BY 1) SELECT percentile_disc(0.95) WITHIN GROUP (ORDER BY megabits) FROM rates

-- customer_billed_rates
SELECT customer, percentile_disc(0.95) WITHIN GROUP (ORDER BY bytes) FROM (SELECT customer, date_bin('5 minutes', ts, '2026-01-01'), sum(response_bytes) AS bytes FROM requests WHERE ts >= '2026-12-01' AND ts < '2027-01-01' GROUP BY 1, 2) AS traffic GROUP BY customer ORDER BY customer
SELECT customer, percentile_disc(0.95) WITHIN GROUP (ORDER BY bytes) FROM (SELECT customer, epoch_us(ts) // 300000000, sum(response_bytes) AS bytes FROM requests WHERE ts >= '2026-12-01' AND ts < '2027-01-01' GROUP BY 1, 2) AS traffic GROUP BY customer ORDER BY customer

-- latency_histogram
SELECT CASE WHEN ttfb < 0.03 THEN 'fast' WHEN ttfb < 0.3 THEN 'normal' WHEN ttfb < 2 THEN 'slow' ELSE 'very slow' END AS speed, count(*) FROM requests GROUP BY speed ORDER BY speed

-- top_paths_above_p99
SELECT path, count(*) AS total FROM requests WHERE ttfb > (SELECT percentile_disc(0.99) WITHIN GROUP (ORDER BY ttfb) FROM requests) GROUP BY path ORDER BY total DESC, path LIMIT 10

-- interval_records
SELECT * FROM requests WHERE customer = 'cust0003' AND ts >= '2026-12-09 14:00:00' AND ts < '2026-12-09 14:05:00' ORDER BY ts, request_id

-- regexp_count
SELECT count(*) FROM requests WHERE url ~ '/thumbs/[0-9a-f]+\.(jpg|png)$'
SELECT count(*) FROM requests WHERE regexp_matches(url, '/thumbs/[0-9a-f]+\.(jpg|png)$')

-- column_comparison
SELECT count(*) FROM requests WHERE origin_time > time_taken

-- median_throughput
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY response_bytes * 8 / time_taken) FROM requests

-- customer_hit_ratio
SELECT customer, count(*) AS total, round(100.0 * sum(CASE WHEN cache_status = 'HIT' THEN 1 ELSE 0 END) / count(*), 2) FROM requests GROUP BY customer ORDER BY total DESC, customer LIMIT 20

-- pop_transfer_time
SELECT pop, round(avg(time_taken - ttfb)::numeric, 6) FROM requests GROUP BY pop ORDER BY pop
SELECT pop, round(avg(time_taken - ttfb), 6) FROM requests GROUP BY pop ORDER BY pop

-- top_referring_sites
SELECT substring(referer FROM '://([^/]+)') AS site, count(*) AS total FROM requests WHERE referer IS NOT NULL GROUP BY site ORDER BY total DESC, site LIMIT 10
SELECT regexp_extract(referer, '://([^/]+)', 1) AS site, count(*) AS total FROM requests WHERE referer IS NOT NULL GROUP BY site ORDER BY total DESC, site LIMIT 10

-- extension_bytes
SELECT (regexp_matches(path, '\.([a-z0-9]+)$'))[1] AS extension, sum(response_bytes) AS total FROM requests GROUP BY extension ORDER BY total DESC, extension
SELECT regexp_extract(path, '\.([a-z0-9]+)$', 1) AS extension, sum(response_bytes) AS total FROM requests GROUP BY extension HAVING extension <> '' ORDER BY total DESC, extension

-- error_rate_series
SELECT date_bin('5 minutes', ts, '2026-01-01') AS start, round(100.0 * count(*) FILTER (WHERE status >= 500) / count(*), 3) FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-16' GROUP BY start ORDER BY start
SELECT time_bucket(interval '5 minutes', ts) AS start, round(100.0 * count(*) FILTER (WHERE status >= 500) / count(*), 3) FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-16' GROUP BY start ORDER BY start

-- pop_error_mode
SELECT pop, mode() WITHIN GROUP (ORDER BY status) FROM requests WHERE status >= 400 GROUP BY pop ORDER BY pop

-- daily_visitors
SELECT date_trunc('day', ts) AS start, count(DISTINCT client_ip) FROM requests GROUP BY start ORDER BY start
SELECT time_bucket(interval '1 day', ts) AS start, count(DISTINCT client_ip) FROM requests GROUP BY start ORDER BY start

-- hourly_p99
SELECT date_trunc('hour', ts) AS start, percentile_cont(0.99) WITHIN GROUP (ORDER BY ttfb) FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-16' GROUP BY start ORDER BY start
SELECT time_bucket(interval '1 hour', ts) AS start, percentile_cont(0.99) WITHIN GROUP (ORDER BY ttfb) FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-16' GROUP BY start ORDER BY start

-- office_hours_p95
SELECT percentile_disc(0.95) WITHIN GROUP (ORDER BY ttfb) FROM requests WHERE ts::time >= '09:00' AND ts::time < '17:00' AND extract(isodow FROM ts) <= 5
SELECT percentile_disc(0.95) WITHIN GROUP (ORDER BY ttfb) FROM requests WHERE ts::timestamp::time >= '09:00' AND ts::timestamp::time < '17:00' AND extract(isodow FROM ts::timestamp) <= 5

-- moving_average
SELECT start, avg(total) OVER (ORDER BY start RANGE BETWEEN interval '6 hours' PRECEDING AND CURRENT ROW) FROM (SELECT date_trunc('hour', ts) AS start, count(*) AS total FROM requests GROUP BY start) AS hours ORDER BY start
SELECT start, avg(total) OVER (ORDER BY start RANGE BETWEEN interval '6 hours' PRECEDING AND CURRENT ROW) FROM (SELECT time_bucket(interval '1 hour', ts) AS start, count(*) AS total FROM requests GROUP BY start) AS hours ORDER BY start

-- size_latency_correlation
SELECT round(corr(time_taken, response_bytes)::numeric, 8) FROM requests WHERE customer = 'cust0002'
SELECT round(corr(time_taken, response_bytes), 8) FROM requests WHERE customer = 'cust0002'

-- pop_top_countries
SELECT * FROM (SELECT pop, country, sum(response_bytes) AS total, rank() OVER (PARTITION BY pop ORDER BY sum(response_bytes) DESC) AS country_rank FROM requests GROUP BY pop, country) AS ranked WHERE country_rank <= 5 ORDER BY pop, country_rank

-- one_hit_share
SELECT count(*) FILTER (WHERE total = 1), count(*) FROM (SELECT path, count(*) AS total FROM requests GROUP BY path) AS objects

-- client_request_percentiles
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY total), percentile_disc(0.99) WITHIN GROUP (ORDER BY total), max(total) FROM (SELECT count(*) AS total FROM requests GROUP BY client_ip) AS clients

-- size_histogram
SELECT floor(log(response_bytes)) AS magnitude, count(*), sum(response_bytes) FROM requests WHERE response_bytes > 0 GROUP BY magnitude ORDER BY magnitude

-- weekly_growth
WITH earlier AS (SELECT customer, sum(response_bytes) AS bytes FROM requests WHERE ts >= '2026-12-07' AND ts < '2026-12-14' GROUP BY 1), later AS (SELECT customer, sum(response_bytes) AS bytes FROM requests WHERE ts >= '2026-12-14' AND ts < '2026-12-21' GROUP BY 1) SELECT customer, later.bytes - earlier.bytes AS growth FROM earlier JOIN later USING (customer) ORDER BY growth DESC, customer LIMIT 10

-- slowest_requests
SELECT ts, customer, url, time_taken FROM requests WHERE status = 200 ORDER BY time_taken DESC, ts LIMIT 20

-- customer_largest_response
SELECT DISTINCT ON (customer) customer, url, response_bytes FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-10' ORDER BY customer, response_bytes DESC, url

-- pop_slowest_requests
SELECT * FROM (SELECT pop, request_id, time_taken, row_number() OVER (PARTITION BY pop ORDER BY time_taken DESC, request_id) AS position FROM requests WHERE ts >= '2026-12-09' AND ts < '2026-12-10') AS ranked WHERE position <= 3 ORDER BY pop, position

-- customer_peak_minute
SELECT customer, max(total) AS peak FROM (SELECT customer, date_trunc('minute', ts), count(*) AS total FROM requests GROUP BY 1, 2) AS minutes GROUP BY customer ORDER BY peak DESC, customer LIMIT 20
SELECT customer, max(total) AS peak FROM (SELECT customer, epoch_us(ts) // 60000000, count(*) AS total FROM requests GROUP BY 1, 2) AS minutes GROUP BY customer ORDER BY peak DESC, customer LIMIT 20

-- top_paths_by_day
SELECT path, date_trunc('day', ts) AS start, count(*) FROM requests WHERE path IN (SELECT path FROM requests GROUP BY path ORDER BY count(*) DESC, path LIMIT 5) GROUP BY path, start ORDER BY path, start
SELECT path, time_bucket(interval '1 day', ts) AS start, count(*) FROM requests WHERE path IN (SELECT path FROM requests GROUP BY path ORDER BY count(*) DESC, path LIMIT 5) GROUP BY path, start ORDER BY path, start

-- top_pair_latency
SELECT host, path, percentile_disc(0.95) WITHIN GROUP (ORDER BY ttfb) FROM requests WHERE (host, path) IN (SELECT host, path FROM requests GROUP BY host, path ORDER BY count(*) DESC, host, path LIMIT 10) GROUP BY host, path ORDER BY host, path

-- pop_latency_deviation
SELECT pop, round(avg(ttfb)::numeric, 6), round(stddev(ttfb)::numeric, 6) FROM requests GROUP BY pop ORDER BY pop
SELECT pop, round(avg(ttfb), 6), round(stddev(ttfb), 6) FROM requests GROUP BY pop ORDER BY pop

-- network_top_paths
SELECT path, count(*) AS total FROM requests WHERE client_ip::inet <<= '10.0.0.0/8' GROUP BY path ORDER BY total DESC, path LIMIT 10
SELECT path, count(*) AS total FROM requests WHERE client_ip LIKE '10.%' GROUP BY path ORDER BY total DESC, path LIMIT 10

-- customers_above_global_p95
SELECT customer, percentile_disc(0.95) WITHIN GROUP (ORDER BY ttfb) AS latency FROM requests GROUP BY customer HAVING count(*) >= 1000 AND percentile_disc(0.95) WITHIN GROUP (ORDER BY ttfb) > (SELECT percentile_disc(0.95) WITHIN GROUP (ORDER BY ttfb) FROM requests) ORDER BY latency DESC, customer LIMIT 20

-- customers_with_most_bytes
SELECT count(*) FROM (SELECT sum(sum(response_bytes)) OVER (ORDER BY sum(response_bytes) DESC, customer) AS running, sum(sum(response_bytes)) OVER () AS total FROM requests GROUP BY customer) AS shares WHERE running <= 0.8 * total

-- missing_paths_first_seen
SELECT path, count(*) AS total, min(ts), max(ts), count(DISTINCT referer) FROM requests WHERE status = 404 GROUP BY path ORDER BY total DESC, path LIMIT 20

-- browser_shares
SELECT CASE WHEN user_agent ILIKE '%bot%' THEN 'bot' WHEN user_agent LIKE '%Chrome%' THEN 'Chrome' WHEN user_agent LIKE '%Firefox%' THEN 'Firefox' ELSE 'other' END AS browser, count(*) AS total, round(100.0 * count(*) / sum(count(*)) OVER (), 2) FROM requests GROUP BY browser ORDER BY total DESC

-- weekday_hour_counts
SELECT extract(isodow FROM ts AT TIME ZONE 'Europe/Berlin') AS weekday, extract(hour FROM ts AT TIME ZONE 'Europe/Berlin') AS hour_of_day, count(*) FROM requests GROUP BY 1, 2 ORDER BY 1, 2

-- new_popular_paths
SELECT path, count(*) AS total FROM requests WHERE ts >= '2026-12-08' AND ts < '2026-12-10' GROUP BY path HAVING min(ts) >= '2026-12-09' ORDER BY total DESC, path LIMIT 10
