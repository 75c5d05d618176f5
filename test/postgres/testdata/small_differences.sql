SELECT timestamp '2026-01-10' - '7'::interval day, '-2'::interval hour, '3'::interval month + interval '1' year
SELECT 50000008::real, 20000000000000008::float8, 1e23::float8, 1.7976931348623157e308::float8, 3.4028235e38::real
SELECT 2::float8 ^ n, (2::float8 ^ (n / 9))::real FROM generate_series(-1074, 1023) n
SELECT (33554432 + n * 4001)::real, (9007199254740992 + n * 400000000000001)::float8, n * 1e20::float8 FROM generate_series(1, 5000) n
SELECT lower(name) AS name FROM (VALUES ('a'), ('B')) AS names (name) ORDER BY name COLLATE "C"
SELECT DISTINCT ON (name COLLATE "C") lower(name) AS name FROM (VALUES ('a'), ('A')) AS names (name)
SELECT 1 ^ 1e320, (-1) ^ (1e320 + 1), 1.000000001 ^ 3000000000, 0.5 ^ 1e320, (1 + 1e-400) ^ 1e400, 0.99999999 ^ 3000000000.5
SELECT right('abc', -2147483648), pg_size_pretty('NaN'::numeric), pg_size_pretty('-Infinity'::numeric), to_char(date '2005-03-04', 'FMDD/FMMM/FMYY')
SELECT substring('/img/thumb/x' FROM '^/(img|img/thumb)/?.*'), substring('XY1234Z' FROM 'Y*?([0-9]{1,3})'), regexp_match('/a/b/c?x', '^/(.*?)/(.*)'), '/a' ~ '\x2Fa', 'é' ~ '\é', 'a' ~ 'a{01}'
SELECT n, chr(n) ~ '[[.NUL.][.alert.][.US.][.nine.][.commercial-at.][.low-line.][.left-brace.][.DEL.]]' FROM generate_series(1, 130) n
SELECT a, b, corr(y, x), regr_r2(y, x), regr_slope(y, x), regr_intercept(y, x), covar_pop(y, x), regr_avgx(y, x), variance(x), stddev_pop(y) FROM (SELECT a, b, CASE n WHEN 1 THEN a ELSE -1 END AS x, CASE n WHEN 1 THEN b ELSE 3 END AS y FROM unnest('{-1,3,NaN,Infinity,-Infinity,NULL}'::float8[]) a, unnest('{-1,3,NaN,Infinity}'::float8[]) b, generate_series(1, 2) n) pairs GROUP BY 1, 2 ORDER BY 1, 2
SELECT port % 40, variance(response_bytes), stddev(hops), var_pop(port / 7.0), stddev_pop(latency::numeric / 3), stddev(response_bytes) FROM requests GROUP BY 1 ORDER BY 1
