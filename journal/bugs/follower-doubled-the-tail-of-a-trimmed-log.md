# A follower stored the remaining lines of a trimmed log again

- **Found by:** a model tester of the loader.
- **How it showed:** After `tail -n 1000` had replaced a followed log, those lines counted twice. A restart of `tail -F | ingest --follow -` counted ten lines twice.
- **Cause:** A new followed file was not compared with the end tags of loads.
- **Fix:** [The check of a log's last records](follower-doubles-a-single-remaining-record.md) covers the file. It now also applies if a copy of the old file remains, and to a pipe. A pipe lists a gap and exits with 1. It does not skip the repeated lines, because the end tags need not include the load's last window, so their number is unknown.
- **Test:** `TestFollowerSkipsATrimmedLog`, `TestFollowedPipeThatRepeatsTheEndOfALoadIsAGap`. For the opposite error, `TestFollowedPipeMayBeginWithTheLastLineOrHealthChecksOfALoad` and `TestFollowerStoresRequestsThatAreRepeatedInTheSecondOfARotation`.
- **Cost:** A restarted `tail -F` on a quiet log stops its follower; `tail -n 0 -F` and `--follow FILE` do not. Repeated lines of one second still count twice, because a check for them [skipped files of busy logs](busy-log-was-skipped-after-a-rotation.md).
- **Why the rest stays:** `TestFollowerSkipsALogThatIsTrimmedToFewRecordsOfOneSecond` expects that failure. `TestFollowerStoresRepeatedRequestsInTheSecondOfARotationToADistantDirectory` has the same files and catalog, and needs the opposite result.
