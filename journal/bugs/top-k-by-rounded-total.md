# A top-k by a rounded total returned other groups

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** `ORDER BY (sum(bytes) * price)::bigint DESC, customer LIMIT 1` skipped groups that tie after rounding.
- **Cause:** `findTotal` looked through every cast to `bigint`.
- **Fix:** It does so only for a whole number.
- **Test:** `TestSameAnswersAsPostgres/rounded_totals.sql`
- **Costs and alternatives:** Such a ranking needs every group, as one by `round` does.
