# pgJDBC did not recognize `inet[]` as an array

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** For `inet[]`, `cidr[]` and `interval[]`, `getObject` returned a `PGobject` instead of an `Array`. Separately, `getPrecision` is 0 for `numeric(12, 2)`.
- **Cause:** The driver compares `typinput` with `'pg_catalog.array_in'::regproc`, and the cast kept the schema. Results have no type modifiers.
- **Fix:** The cast removes `pg_catalog.`. The modifiers stay absent, which affects no value, and are in the list of differences.
- **Test:** `TestQualifiedInputFunctionIdentifiesArrayTypes`.
