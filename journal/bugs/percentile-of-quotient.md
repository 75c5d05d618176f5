# `percentile_disc(23 / 24.0)` returned the last of 24 values

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** The rank was one too high.
- **Cause:** A fraction whose denominator exceeds 64 bits became the nearest double, which can lie above it.
- **Fix:** It becomes the smallest 64-bit fraction that is not below it, which has the same rank for every count. A computed fraction of more than nine places is also capped at PostgreSQL's rank.
- **Test:** `TestLongFractionKeepsEveryRank`, `TestSameAnswersAsPostgres/percentile_quotients.sql`
- **Costs and alternatives:** Exactness alone is not enough: `2 / 3.0` is 0.66666666666666666667, and would select the last of 3 values. Truncating to 19 places gives a wrong rank for a long literal, and leaves `23::float8 / 24` wrong.
