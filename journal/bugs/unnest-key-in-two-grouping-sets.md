# An unnest key of two grouping sets was refused

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** `GROUPING SETS ((tag, status), (tag))` with `unnest(...) AS tag` failed with "must appear in the GROUP BY clause".
- **Cause:** Each mention of the key got its own expanded cell, and the select item read the first.
- **Fix:** Equal keys share one cell.
- **Test:** `TestSeveralGroupingSetsCanNameAnUnnestKey`.
- **Cost:** None.
