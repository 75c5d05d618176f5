# IDs passed 2^53 after a few recoveries

- **Found by:** a model, from a tester's lead.
- **Symptom:** Each recovery added the whole time in microseconds to the IDs, so they outgrew their 16 digits.
- **Cause:** The generation, which was the sum of the times of all recoveries, was also the first ID.
- **Fix:** They are separate. In seven consecutive recoveries, each added about 2^41. IDs that are already large stay so.
- **Test:** `TestIDsKeepSixteenDigitsAfterManyRecoveries`.
