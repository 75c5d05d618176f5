# pgJDBC did not recognize `inet[]` as an array

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** For `inet[]`, `cidr[]` and `interval[]`, `getObject` returned a `PGobject` instead of an `Array`. Separately, `getPrecision` was 0 for `numeric(12, 2)`.
- **Cause:** The driver compares `typinput` with `'pg_catalog.array_in'::regproc`, and the cast kept the schema. Results had no type modifiers.
- **Fix:** The cast removes `pg_catalog.`. The modifiers were [added later](result-columns-had-no-type-modifier.md).
- **Test:** `TestQualifiedInputFunctionIdentifiesArrayTypes`.
