SELECT sum(100 / hops) FROM requests
SELECT count(*) FROM requests WHERE 100 / hops > 20
SELECT count(*) FROM requests GROUP BY 1 / 0
SELECT count(*), sum(id) FROM requests WHERE 100 / hops > 20 AND (hops = 1 OR hops = 2 OR hops = 3 OR hops = 7)
