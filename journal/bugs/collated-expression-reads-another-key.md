# An expression with COLLATE can read another key of grouping sets

- **Found by:** A model tester of the SQL corrections.
- **Symptom:** With the keys `url COLLATE "C"` and `url`, `HAVING url COLLATE "C" IS NULL` reads the second key, and the select item `url COLLATE "POSIX"` the first. PostgreSQL does the opposite. 0.2.0 is wrong too.
- **Cause:** `separateCollatedKeys` neither rewrites nor refuses `HAVING`, and the syntax tree does not store a collation's name.
- **Fix:** The syntax tree stores the name. Once all clauses are bound, `checkKeyUses` refuses each expression whose value several keys determine, unless no `COLLATE` is involved in the choice or it spells a key exactly. That also covers `lower(url COLLATE "C")` beside the keys `url` and `lower(url)`. Treating `COLLATE` as an expression node was rejected: PostgreSQL's planner removes a `COLLATE` that changes nothing, which depends on column collations that shardstat does not store.
- **Test:** `TestExpressionWhoseKeyDependsOnCollateIsRefused`, `TestCollatedExpressionReadsItsOwnKey`, and `grouping_set_keys.sql` of `TestSameAnswersAsPostgres`
- **Costs:** These forms are refused although PostgreSQL answers them. `TestCollatedExpressionBesideAnEqualKeyIsAnswered` expects that failure.
- **Failed attempt:** Each expression that spells a collated key read that key, and any other `COLLATE` the plain one. That answered both forms of the expected failure, but 506 of 4,000 generated statements then differed from PostgreSQL or failed, against 18 before, such as `x COLLATE "C" = 'a'` under `x, ROLLUP (x COLLATE "C")`. It was undone. Those 18 were [another bug](collated-keys-that-postgres-merges.md).
