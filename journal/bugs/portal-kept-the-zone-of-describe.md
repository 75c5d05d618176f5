# A portal kept the time zone of its Describe

- **Found by:** A model tester of SQL and the clients, as a lead.
- **How it showed:** After Bind, Describe and `SET TIME ZONE`, a count by `ts::date` was that of the earlier zone. Without the Describe, it was that of the new one, as in PostgreSQL.
- **Cause:** Describe runs the query, to save a read of the catalog.
- **Fix:** The first Execute runs the query again if a setting has changed. PostgreSQL would still read a parameter without an offset in the earlier zone. A receipt does not have the zone of Bind, so that case is refused.
- **Test:** `TestPortalUsesTheTimeZoneOfItsFirstExecute`.
- **Cost:** A described portal keeps its syntax tree until Execute.
- **See also:** [The zone of a prepared statement's literals](prepared-literal-reads-the-current-zone.md).
