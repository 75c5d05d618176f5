# A cast of a key of grouping sets to its own type was refused

- **Found by:** A model tester of SQL and the console.
- **How it showed:** `SELECT lower(x)::text ... GROUP BY ROLLUP (lower(x), x)` was unsupported. 0.2.0 answered it correctly.
- **Cause:** The [check of spellings](equivalent-grouping-keys-become-null.md) counted each cast as a difference, although PostgreSQL's parser drops this one.
- **Fix:** A use is compared with its key without the casts of a value to its own type, unless that type can have modifiers or several keys have that value.
- **Test:** `TestCastToTheOwnTypeReadsTheSameKey`, and `grouping_set_keys.sql` of `TestSameAnswersAsPostgres`.
- **Cost:** None.
