# The receipt of a repeated receipt of 0.2.0 did not verify

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** `receipt verify` reported a further column.
- **Cause:** The new receipt did not record the columns that had been inferred for the old one.
- **Fix:** A receipt stores the number of columns that its statement saw.
- **Test:** `TestReceiptSeesTheColumnCountThatItStores`.
