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
