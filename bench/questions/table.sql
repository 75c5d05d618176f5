-- DuckDB's SQL for a month of CDN requests. A record is a function of its row number and of the variables record_count and seed.
CREATE MACRO draw_fraction(seed, stream) AS ((hash(xor(hash(seed), getvariable('seed')::ubigint << 32) + stream) >> 11) + 0.5) / 9007199254740992;
-- A rank in [0, n), whose probability is about proportional to 1 / (rank + 1).
CREATE MACRO draw_rank(seed, stream, n) AS floor(pow(n + 1, draw_fraction(seed, stream)))::bigint - 1;
CREATE MACRO draw_element(seed, stream, choices) AS choices[1 + draw_rank(seed, stream, len(choices))];
CREATE MACRO draw_log_normal(seed, stream, median, sigma) AS
    median * exp(sigma * sqrt(-2 * ln(draw_fraction(seed, stream))) * cos(2 * pi() * draw_fraction(seed, stream + 100)));

CREATE TABLE requests AS
WITH ranks AS (
    SELECT n, draw_rank(n, 1, 20000000) AS object, draw_rank(n, 2, 20000000) AS client
    FROM range(getvariable('record_count')) AS numbers(n)
), entities AS (
    SELECT *, draw_rank(object, 3, 3000) AS owner, 1 + (hash(object) % 8)::bigint AS content,
        draw_element(n, 4, ['HIT', 'HIT', 'MISS', 'HIT', 'EXPIRED', 'BYPASS']) AS cache_status,
        [200, 304, 206, 404, 403, 301, 503, 500][1 + floor(8 * pow(draw_fraction(n, 5), 8))::bigint] AS status,
        CASE WHEN draw_fraction(n, 6) < 0.2 THEN 'sig=' || left(md5(n::text), 12) END AS query_string,
        round(draw_log_normal(n, 7, 0.04, 1.2), 3) AS ttfb
    FROM ranks
), paths AS (
    SELECT *, printf('/%s/%s/%s%s', ['img', 'img', 'js', 'css', 'api', 'api', 'video', 'video'][content],
        draw_element(object, 8, ['assets', 'static/v2', 'media/2026', 'catalog/products', 'uploads/users/thumbs']), left(md5(object::text), 16),
        ['.jpg', '.png', '.js', '.css', '', '.json', '.mp4', '.ts'][content]) AS path
    FROM entities
)
SELECT
    timestamptz '2026-12-01 00:00:00+00' + to_milliseconds(n * 31 * 86400000 // getvariable('record_count')) AS ts,
    printf('cust%04d', owner) AS customer,
    printf('cdn%d.cust%04d.example', object % 2, owner) AS host,
    CASE WHEN draw_fraction(n, 9) < 0.95 THEN 'GET' ELSE draw_element(n, 10, ['POST', 'HEAD', 'PUT']) END AS method,
    concat_ws('?', path, query_string) AS url, path, query_string, status::bigint AS status,
    CASE WHEN status = 304 THEN 0 WHEN status > 300 THEN 153
        ELSE draw_log_normal(object, 11, [50000, 14000, 22000, 11000, 1000, 1000, 3000000, 1000000][content], 1.2)::bigint END AS response_bytes,
    draw_log_normal(n, 12, 500, 0.4)::bigint AS request_bytes,
    printf('%d.%d.%d.%d', 1 + hash(client // 8) % 223, hash(client // 8) >> 8 & 255, hash(client // 8) >> 16 & 255, hash(client) & 255) AS client_ip,
    1000 + draw_rank(client // 8, 13, 20000) AS asn,
    draw_element(client // 8, 14, string_split('US DE GB BR IN JP FR CA AU NL ES IT MX KR ID PL SE TR ZA AR', ' ')) AS country,
    draw_element(client // 8, 15, string_split('iad fra lhr gru bom nrt cdg yyz syd ams mad mxp qro icn cgk waw', ' ')) AS pop,
    cache_status, ttfb,
    round(ttfb + 0.001 + draw_log_normal(n, 16, 0.03, 1.5), 3) AS time_taken,
    CASE WHEN cache_status <> 'HIT' THEN round(draw_log_normal(n, 17, 0.05, 1), 3) END AS origin_time,
    printf('Mozilla/5.0 (%s) AppleWebKit/537.36 (KHTML, like Gecko) %s/%d.0',
        draw_element(client, 18, ['Windows NT 10.0; Win64; x64', 'iPhone; CPU iPhone OS 17_1', 'Linux; Android 14', 'Macintosh; Intel Mac OS X 14_1', 'compatible']),
        draw_element(client, 19, ['Chrome', 'Safari', 'Firefox', 'Edge', 'Opera', 'SearchBot', 'feedbot']), 1 + draw_rank(client, 20, 150)) AS user_agent,
    CASE WHEN draw_fraction(n, 21) < 0.6 THEN printf('https://www.site%d.example/page/%d', owner, draw_rank(n, 22, 50)) END AS referer,
    ['image/jpeg', 'image/png', 'text/javascript', 'text/css', 'text/plain', 'application/json', 'video/mp4', 'video/mp2t'][content] AS content_type,
    draw_element(client, 23, ['HTTP/2', 'HTTP/3', 'HTTP/1.1']) AS protocol,
    draw_element(client, 24, ['TLSv1.3', 'TLSv1.2']) AS tls_version,
    left(md5('request' || n), 20) AS request_id
FROM paths ORDER BY n;
