SELECT string_to_array('aé', NULL), string_to_array('', NULL), string_to_array(NULL, ','), string_to_array(NULL, NULL)
SELECT date_part('second', t), date_part('milliseconds', t), date_part('epoch', t + interval '900 years'), date_part('second', t::time), date_part('epoch', t::time) FROM generate_series(timestamptz '2026-01-01 00:00:01.999999Z', '2026-01-01 00:02Z', '0.123457 s') t
SELECT date_part('second', d), date_part('milliseconds', d), date_part('epoch', d) FROM (SELECT n * interval '5 mons -1 day 0.123457 s' AS d FROM generate_series(-300, 300) n) q
SELECT max(n / 300.0), min(n / 300.0) FROM (VALUES (3009999999999999999), (3010000000000000000)) v (n)
SELECT max((3009999999999999999 + id % 2) / 300.0 + 0), max((3009999999999999999.0 + id % 2) / 300.0) FROM requests
SELECT max(response_bytes * 8.0 / 300 / 1024), max(least(id, 301) / 300.0), min(extract(epoch FROM ts) / 60) FROM requests
