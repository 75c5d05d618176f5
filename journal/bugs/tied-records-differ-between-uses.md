# Two uses of one subquery read different records

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** Shares of `WITH chosen AS (... ORDER BY ts LIMIT 1000)` added up to 10,000%, and `ROLLUP` subtotals not to their total.
- **Cause:** Ties are broken by the columns that a plan reads, and each use has its own plan.
- **Fix:** Every use of a shared `WITH` query with a limit or a window reads all columns that it selects. Every grouping set reads the columns of all keys.
- **Test:** `TestSameAnswersAsPostgres/tied_limits.sql`
- **Costs and alternatives:** Such uses read more columns. A subquery with one use is unchanged, so its receipts still verify.
