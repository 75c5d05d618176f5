# A column named `user` became a constant

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After the upgrade from 0.1.0, `GROUP BY user` gave one row, and receipts failed.
- **Cause:** The parser read six words as functions before any column was looked up.
- **Fix:** The binder decides. On a snapshot of 0.1.0 the column wins, as does a table such as `pg_class`, and a cast of a literal does not overflow. Elsewhere the ambiguous word is an error. `tablesample` is a name again.
- **Test:** `TestColumnNamedLikeAFunctionIsNeverTheFunction`, `TestNamesAndCastsOfRelease010KeepTheirMeaning`
- **Costs and alternatives:** `CREATE TABLE` still accepts these names, because no query on them can be wrong.
