# The retry of a retracted batch was told that its records differ

- **Found by:** a model tester of writes.
- **Symptom:** After ADD COLUMN, the 409 or 400 did not name the retraction, and its usual remedy stored the records again.
- **Cause:** The lookup of the original discarded every conflict.
- **Fix:** The catalog marks the conflict with a retracted batch, and the worker prefers it to any other refusal.
- **Test:** `TestRetryOfARetractedBatchNamesTheRetractionAfterAddColumn`
