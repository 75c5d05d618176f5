# Files without a common record were taken for copies

- **Found by:** a model tester of request histories.
- **Symptom:** The file of customer 1 was refused, and with `--replace` retracted that of customer 12.
- **Cause:** The sample removed delimiters, so `12,3456` equaled `1,23456`.
- **Fix:** Each inner delimiter becomes a comma. Of 2,240 independent random CSV files, with 5 to 100,000 distinct records, one is refused: 10 records out of 20 possible ones.
- **Test:** `TestRecordsThatDifferInTheBoundariesOfFieldsAreNoCopies`
