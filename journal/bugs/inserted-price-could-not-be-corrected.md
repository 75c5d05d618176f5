# An inserted price could not be removed, and the billing guide doubled it

- **Found by:** a model tester.
- **How it showed:** The guide inserted a price and then loaded `prices.csv` into the same table: 24.50 USD instead of 12.00. No command removed the inserted row.
- **Cause:** The reply to `INSERT` had no batch ID. The guide's test ran only its SQL, and the guide checked only `accounts`.
- **Fix:** The reply has `batch`, which the command, the console and a notice on the PostgreSQL port show. The guide fills each lookup from a file, and checks both for duplicate and missing keys.
- **Test:** `TestBillsOfTheManualCountIdleIntervals` runs all of the guide's blocks in order, makes each check fire, and retracts an `INSERT`.
- **Cost:** None. An `INSERT` of an earlier release still has no ID that its user knows.
