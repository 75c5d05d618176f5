# Two equivalent Boolean keys of grouping sets differ from PostgreSQL

- **Found by:** A model tester of upgrades and SQL.
- **How it shows:** With the keys `c = true` and `c`, or `NOT (s IS NULL)` and `s IS NOT NULL`, in different sets, an expression has a value where PostgreSQL 15 has NULL.
- **Cause:** Not traced. The check for [simplified logic](negated-key-of-grouping-sets.md) does not refuse these forms.
- **Fix:** None was tried. Each earlier refusal of this kind also refused correct queries.
- **Test:** `TestEquivalentBooleanKeysOfGroupingSetsAreRefusedOrMatchPostgres` expects the failure.
