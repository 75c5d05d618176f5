# An expression with COLLATE can read another key of grouping sets

- **Found by:** A model tester of the SQL corrections.
- **Symptom:** With the keys `url COLLATE "C"` and `url`, `HAVING url COLLATE "C" IS NULL` reads the second key, and the select item `url COLLATE "POSIX"` the first. PostgreSQL does the opposite. 0.2.0 is wrong too.
- **Cause:** `separateCollatedKeys` neither rewrites nor refuses `HAVING`, and the syntax tree does not store a collation's name.
- **Fix:** Open, and not attempted.
- **Test:** `TestCollatedExpressionReadsItsOwnKey`
- **Costs:** None.
