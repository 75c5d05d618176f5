# A receipt waited twice the documented 200 ms

- **Found by:** a model tester of histories.
- **Symptom:** The receipt of the second of two quick queries was lost in a crash 320 ms after its answer.
- **Cause:** The writer slept for a whole further delay if the oldest queued receipt was not due yet.
- **Fix:** There is no queue: [every receipt is committed before its answer](receipt-lost-in-crash.md).
- **Test:** `TestReceiptOfAnySizeIsDurableWithItsAnswer`.
