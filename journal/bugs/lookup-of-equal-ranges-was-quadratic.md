# A lookup whose rows share a range took quadratic time

- **Found by:** a model tester of queries.
- **How it showed:** A range join with 990,000 rows of one range had no response 10 s after its timeout of 5 s.
- **Cause:** Each row that ended was deleted from the front of the sorted list of matching rows, and nothing checked the context between the events of one key.
- **Fix:** All events of a key are merged with that list in one pass. The result is copied into the lookup anyway, so the time is linear in the lookup's size. The sort, the slots and the columns yield.
- **Test:** `TestCancellationInterruptsALookupOfEqualRanges`.
- **Cost:** A second list of the matching rows, of at most 4 bytes per row.
