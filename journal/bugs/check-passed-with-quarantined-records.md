# `loads --check` exited with 0 for quarantined records

- **Found by:** a model tester.
- **How it showed:** The guide lists them among the signs for which the check fails.
- **Cause:** The check only printed their number.
- **Fix:** It fails until their load is replaced or retracted, or `--accept-rejects` has accepted them.
- **Test:** `TestCheckFailsUntilQuarantinedRecordsAreAccepted`
- **Cost:** A job that ignored quarantined records must now accept them.
