# `variance` and its relatives rounded their inputs

- **Found by:** The journal and the documents.
- **Symptom:** The variance of the reals 1,000,000 to 1,000,002 was 0.
- **Cause:** The sums were of a cast to `numeric`, which keeps 15 digits of a double and 6 of a real.
- **Fix:** Each double becomes its full decimal expansion, and the result is the double nearest to the exact quotient or root. A constant beside a NaN gives PostgreSQL's `corr` and `regr_r2`.
- **Test:** `TestMomentsAreExact`, `TestSameAnswersAsPostgres/small_differences.sql`
- **Costs and alternatives:** A double such as 0.1 has 55 digits, so it no longer takes the path of 128-bit sums. Expanding every row took 15 s for a million records, so scans add the products of stored columns in binary. `stddev` of a million doubles takes about 0.15 s instead of 0.02 s, and of an expression with 630,000 distinct values 4 s instead of 0.35 s.
