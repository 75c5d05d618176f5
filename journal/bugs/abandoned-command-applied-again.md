# An abandoned command ran when its paused coordinator resumed

- **Found by:** a model tester of the catalog.
- **Symptom:** `DROP TABLE` failed over from a paused coordinator and succeeded. When that coordinator resumed, it dropped the table that had been created again. A retention of 60 s came back in the same way.
- **Cause:** Each coordinator drew its own request ID, so two attempts were two commands.
- **Fix:** The client sends one ID with all attempts, and the time of each. The catalog keeps the first result, failures too, and refuses a late attempt. See [late requests](../late-requests.md).
- **Test:** `TestRepeatedRequestGetsItsFirstResultAndChangesNothing`, `TestLateAttemptIsRefusedButAWrongClockIsCorrected`, and `request_test.go` in `state` and `service`.
