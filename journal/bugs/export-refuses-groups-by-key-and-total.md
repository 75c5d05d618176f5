# An export refused groups that were ordered by a key and a total

- **Found by:** a model tester of SQL and exports.
- **Symptom:** `ORDER BY customer, count(*) DESC` gave `too_large` if one customer had over 100,000 groups, and so did a `numeric` key of varying scale.
- **Cause:** No range of records divides groups by an aggregate, and such a `numeric` key is printed through a `min`.
- **Fix:** That `min` is recognized as its key. Groups that no key divides are paged with a cursor: each page keeps the first rows that follow the last one in the whole order.
- **Test:** `TestPagesAddUpToTheResult`, `TestExportAddsUpToTheInvoice`.
- **Cost:** Each page of a cursor computes all groups of that customer again, so the time is quadratic in their number. On three workers of 512 MiB, 264,000 groups with a median took 22 to 29 s, and 15,000 groups of 16 KiB took 234 s.
