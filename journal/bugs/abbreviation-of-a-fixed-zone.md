# `to_char` gave a fixed zone's name as its abbreviation

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** With the time zone `GMT-02:00`, which Java clients set, `to_char(ts, 'TZ')` gave `GMT-02:00`. PostgreSQL gives `GMT`.
- **Cause:** A fixed zone uses its whole name as the abbreviation.
- **Fix:** `TZ` omits the offset. The tester also saw a difference for `MET`, which newer zone databases define as a link to Brussels; that follows the embedded database.
- **Test:** `TestToolsFindTablesAndQueryThem`.
- **Cost:** None.
