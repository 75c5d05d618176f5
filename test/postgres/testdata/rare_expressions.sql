SELECT string_to_array('aé', NULL), string_to_array('', NULL), string_to_array(NULL, ','), string_to_array(NULL, NULL)
SELECT date_part('second', t), date_part('milliseconds', t), date_part('epoch', t + interval '900 years'), date_part('second', t::time), date_part('epoch', t::time) FROM generate_series(timestamptz '2026-01-01 00:00:01.999999Z', '2026-01-01 00:02Z', '0.123457 s') t
SELECT date_part('second', d), date_part('milliseconds', d), date_part('epoch', d) FROM (SELECT n * interval '5 mons -1 day 0.123457 s' AS d FROM generate_series(-300, 300) n) q
