# An upgrade soon after a restore lost the derived keys of the restored loads

- **Found by:** a model tester, on real processes.
- **How it showed:** After a restore by 0.2.0 to 0.4.0 and an upgrade within 1,024 log entries, `loads --check` passed for a source that was two days stale, and a renamed object counted twice. No release had the first symptom.
- **Cause:** The migration converts the checkpoint. The restore's commands came after it in the log, and stored the earlier release's records unchanged. The tester also read that such a `ClearRecords` could stop early, because the derived keys count toward its limit.
- **Fix:** A `FinishRestore` of an earlier version repeats the migration's steps, and such a `ClearRecords` does not count the derived keys. `RestoreRecords` cannot convert, because a record may span two commands.
- **Test:** `TestRestoreOfAnEarlierReleaseInTheLogGetsTheDerivedKeys`, `TestClearRecordsOfAnEarlierReleaseDoesNotStopAtDerivedKeys`.
- **Cost:** One scan of the loads when such a command is replayed.
