SELECT percentile_disc(23 / 24.0) WITHIN GROUP (ORDER BY id), percentile_disc(1 - 1 / 6.0) WITHIN GROUP (ORDER BY id DESC) FROM requests WHERE id <= 24
SELECT percentile_disc(ARRAY[7 / 12.0, 11 / 12.0, 2 / 3.0, 1 / 3.0, 1 / 24.0, 200 / 3.0 / 100]) WITHIN GROUP (ORDER BY id) FROM requests WHERE id <= 24
SELECT percentile_disc(23::float8 / 24) WITHIN GROUP (ORDER BY id), percentile_disc((SELECT 2 / 3.0)) WITHIN GROUP (ORDER BY id) FROM requests WHERE id <= 24
SELECT id % 2, percentile_disc(ARRAY[30 / 31.0, 1e-30]) WITHIN GROUP (ORDER BY id) FROM requests WHERE id <= 62 GROUP BY 1 ORDER BY 1
SELECT percentile_cont(ARRAY[23 / 24.0, 2 / 3.0, 1 / 30000.0, 1e-30]) WITHIN GROUP (ORDER BY id - 1) FROM requests WHERE id <= 25
SELECT k, n, (SELECT percentile_disc(k / n::numeric) WITHIN GROUP (ORDER BY x) FROM generate_series(1, n) x) FROM generate_series(1, 24) k, generate_series(1, 24) n WHERE k < n ORDER BY 1, 2
