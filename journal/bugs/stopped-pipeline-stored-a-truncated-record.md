# A stopped pipeline stored a truncated record

- **Found by:** a model tester of the operator's tools.
- **How it showed:** In 12 of 60 stops of `tail -F | grep | ingest --follow -` by Ctrl-C, the table got 12345 instead of 123456789012, and the exit status was 0.
- **Cause:** The end of a pipe completed its last line unless the context was already canceled. The writer could exit before that, or be killed alone.
- **Fix:** A follower never stores the unterminated last line of an uncompressed pipe, and exits with 1. JSON is exempt, because a truncated record is invalid. Without `--follow`, the command waits 0.5 s for the signal first.
- **Test:** `TestFollowerDoesNotStoreTheTruncatedLastLineOfAPipe`, `TestSignalThatFollowsTheEndOfAPipeWithinALineCancelsTheLoad`.
- **Cost:** A follower also refuses a complete last line without a terminator. Without `--follow`, such a pipe takes 0.5 s longer.
- **Open:** Without `--follow`, the fragment counts if only the writer is killed (`TestLineOfAKilledWriterOfAPipeIsNotStoredWithoutFollow`, an expected failure). No fix was built, because two inputs are indistinguishable: `printf 'a,1'`, whose line the manual of 0.2.0 counts, and a writer of `a,123` that is killed after three bytes. The same holds, also for a follower, if a compressor behind the killed writer completes its archive.
