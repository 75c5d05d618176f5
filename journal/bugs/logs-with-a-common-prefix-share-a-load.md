# Two followed logs with a common prefix share a load

- **Found by:** a model tester of the loader.
- **Symptom:** Two followed logs of one host, without `--source`, began with equal health checks. Rows were missing without a gap, even with different `--set` values.
- **Cause:** A load is identified by its source and content, so the second follower continues the load of the first. Nothing was listed unless the files diverge.
- **Status:** Open, but mostly listed as a gap. With a `--source` for each log, every line is stored.
- **Tests:** `common_prefix_test.go` in `internal/ingest/loader` has an expected failure for each row below: `TestLogsWithACommonPrefixAndEqualConstantsAreStored`, `TestLogsWithACommonPrefixAndDifferentConstantsAreStored`, `TestLogWithOnlyTheFirstRecordOfAnotherLogIsStored`, `TestLogsThatDivergeAfterACommonPrefixAreStored` and `TestLogWithOnlyTheFirstRecordOfALogWithDifferentConstantsIsNoGap`.

Real followers before the partial fix, with one rotation of each log:

| Common records | Later records before the rotation | `--set` | Stored | Gap | 0.2.0 |
|---|---|---|---|---|---|
| 12 | none | equal or different | 212 of 224 | no | the same |
| 12 | in the first log | different | 312 of 324 | no | the same |
| 1 | in the first log | equal | 301 of 302 | no | the same |
| 1 | in the first log | different | 302 of 302 | false | 301, no gap |
| 12 | in both logs | different | 312 of 424 | yes | 424, false gap |

## Failed attempt: a separate load

`isLoadOfOtherLog` also excluded an open load whose followed path named another inode with the same first record.
With different `--set` values, every line was stored. With equal ones, two idle logs still had 212 of 224 lines and no gap.
Links and renamed logs were stored once, and the earlier tests of the package passed.

It broke a log that is copied to another directory and followed there. Real followers stored 124 of its 112 lines with different `--set` values,
and 12 with a gap with equal ones. Such a copy has the paths, inodes and content of a second log, but needs the opposite result.
`TestLogThatIsFollowedUnderASecondPathIsStoredOnce` has that case.

## Attempt: a gap for every shared load

A follower listed a gap if the followed path of its load named another inode with the same first record. Every loss in the table was then listed.
The copy got a false gap. So did two logs that diverge after one common record, although all of their lines are stored.

## Partial fix

`maybeAddSharedLoadGap` is that attempt for loads of at least two records. It changes no stored row. `TestMissingLinesOfACommonPrefixAreAGap` shows it.
Real followers listed every loss of 12 common records, and loading the idle log under another `--source` gave 224 of 224 lines.

- **Failed version:** Without the check of `hasRow`, the rotation model showed false gaps for two logs with one banner.
- **Cost:** A followed copy gets one false gap if the original is still at its followed path. Idle logs get a gap for each shared load.
- **Still without a gap:** One common record. By the code, also a load whose path the follower cannot open (a relative path from another working directory,
  another mount namespace, a truncated or non-ASCII name), a file that is rotated before the check, and two followers whose equal commits always coincide.

With `-rotation-seeds 300`, `TestFollowerAgreesWithTheRotationModel` fails with a false gap for seeds 90, 137 and 255. They also fail without this fix. Each is the [false gap after the first rotation of an empty log](mark-of-an-empty-log-accepted-any-archive.md), and passes on `7c7bcf8`.

## Regression: a false gap after one common record

A model tester of the loader found a permanent false gap if a log began with one health check of a longer log, and its remedy then counted that line twice. The check counted the records of the other log's load, not those of the file. It now needs two of each (`TestLogThatBeginsWithOneRecordOfALongerLogIsNoGap`).
With more common records, the gap remains after `--as-new` has stored them, until `loads --accept`. Its message now says not to load them again.

In the other order of the polls, the same tester saw an older false gap, "the previous file was not found". The second log's follower had created the load, and the first log continued it. No fix was attempted; `TestLogWhoseFirstRecordAnotherLogContinuesIsNoGap` expects the failure.

Another model tester lost five common checks without a gap: the file was rotated before its second record was read, and only a live file is checked. No fix was attempted; `TestCommonPrefixOfAFileThatIsRotatedBeforeItsNextPollIsStored` expects the failure.
