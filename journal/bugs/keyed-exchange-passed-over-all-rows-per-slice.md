# A keyed exchange passed over all rows for each slice

- **Found by:** a model tester of costs, who read the code.
- **How it showed:** A ranking of pairs of a customer and a URL took 13 times the CPU time for 8 times the records, in 23 slices. With a cache smaller than the dictionaries, 4 times the records read 28 times the bytes.
- **Cause:** The number of slices grows with the records, and each tested every row and decoded blocks of every dictionary.
- **Fix:** From 16 slices on, one pass writes all entries to a scratch file, by ranges of hashes (`keyedscan/spill.go`). [The design](../cost-check.md#one-pass-for-all-slices-of-an-exchange) has the measurements.
- **Test:** `TestKeyedExchangeIsLinearInTheRecords`, `TestSlicesFromAScratchFileEqualTheReference`.
- **Cost:** A scratch file of the size of the task's entries. Without disk space, the time is quadratic as before.
