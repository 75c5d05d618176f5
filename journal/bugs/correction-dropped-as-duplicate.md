# The correction of a quarantined record was dropped as a duplicate

- **Found by:** a model tester.
- **How it showed:** A valid record got 200 and was not stored if an earlier body had a bad one with its ID. Within one body it was stored, and the bad one vanished.
- **Cause:** The IDs of rejects and of stored records were one set, and a body listed its valid records first.
- **Fix:** A valid record repeats only a valid one, and a bad record any earlier one, in the order of the body.
- **Test:** `TestResultOfALogIsIndependentOfItsBatching`, `TestRecordIDsMatchNaiveSet`.
- **Cost:** A corrected ID counts twice among the shard's last 1,000,000.
