# A literal in a cast array was read in the time zone of Execute

- **Found by:** A model tester of SQL and the console.
- **How it showed:** After Bind and `SET TIME ZONE`, `ts = ANY (ARRAY['2025-11-02']::timestamptz[])` used the new zone. PostgreSQL keeps the earlier one, and other literals were refused.
- **Cause:** The elements became texts before the cast, so their values were equal in both zones.
- **Fix:** A cast of `ARRAY[...]` casts each element, as in PostgreSQL.
- **Test:** `TestPortalUsesTheTimeZoneOfItsFirstExecute`, and `edge_cases.sql` of `TestSameAnswersAsPostgres`.
- **Cost:** Elements of different types no longer pass through their common type, which can change their text.
