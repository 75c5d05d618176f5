# Release 0.2.0 panicked on a coordinator's directory of 0.3.0

- **Found by:** a model tester of the operator's tools, as a lead.
- **How it showed:** On a directory without a checkpoint, 0.2.0 started, took part in an election, and panicked on the first command.
- **Cause:** Only the checkpoint and the commands had the new version.
- **Fix:** The log has version 3, which 0.2.0 refuses at its start.
- **Test:** `TestLogIsWrittenInVersion3AndReadInEarlierVersions`.
