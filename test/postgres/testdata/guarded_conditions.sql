SELECT count(*) FROM requests WHERE right(object_id, 1)::int > 3 AND object_id ~ '[0-9]$'
SELECT count(*) FROM requests WHERE id / (port - hops) > 5 AND port <> hops
SELECT count(*) FROM (SELECT * FROM requests WHERE id / (port - hops) > 5) q WHERE port <> hops
SELECT count(*) FROM generate_series(0, 3) n WHERE 6 / n > 2 AND n <> 0
