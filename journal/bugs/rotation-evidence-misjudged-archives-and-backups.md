# The evidence of a rotation misjudged some archives and backups

- **Found by:** a model tester of the loader, with nginx and logrotate. These are four limits of [the check for a rotation](follower-took-a-rotated-buffered-log-for-a-trimmed-one.md) in `internal/ingest/loader/rotation_evidence.go`, which was never released.

## An unreadable archive with the log's extension

- **How it showed:** After a `copytruncate` with xz and `extension .log` or `addextension .log`, a buffered log was skipped as a gap, with 240 missing rows.
- **Cause:** An unreadable file had to pass `hasUsualName`, which rejects `access.1.log.xz`.
- **Test:** `TestFollowerStoresABufferedLogBesideAnUnreadableArchiveWithTheLogExtension`.
- **Fix:** A compressed file may also have a usual suffix before the log's extension. Names of numbered logs, such as `access-2.log.xz`, stay excluded (`TestFollowerSkipsATrimmedLogBesideAnUnreadableArchiveOfANumberedLog`).
- **Cost:** By the code, the open limits for a trim beside a new unreadable archive now apply to these names too.
- **Not tried:** `addextension` with an extension that the log lacks, as in `access_log.1.log.xz`.

## A new archive of an older file

- **How it showed:** After `xz access.log.1` and a trim of `access.log`, the 1,000 kept lines were stored twice.
- **Cause:** `isWrittenSince` accepts the archive's birth time alone.
- **Test:** `TestFollowerSkipsATrimmedLogBesideANewArchiveOfAnOlderFile`.
- **Status:** Open. No fix was built. One could also require a modification time at or after the load's first record, but `client.Load` has no field for that time, and the file that had the record is truncated.

## A dated backup

- **How it showed:** After a copy to `access.log.20270109.bak` and a trim, the 100 kept lines were stored twice, without a gap.
- **Cause:** `newOwnNameMatcher` accepts any text after the date, so the backup counted as a rotated file.
- **Test:** `TestFollowerSkipsATrimmedLogBesideADatedBackup`.
- **Fix:** A name that ends in `.bak`, apart from a compression extension, is no evidence.
- **Cost:** By the code, a real rotation to such a name is no evidence either, so a buffered log can then be skipped as a gap. Other suffixes, such as `.old`, still count after a date.

## Two missed rotations

- **How it showed:** A follower was suspended during two `copytruncate` rotations with xz and `delaycompress`. It skipped the buffered `access.log.1` as a gap, with 240 missing rows.
- **Cause:** An unreadable file is evidence only for the live file, because it may be an archive of the trimmed file itself.
- **Test:** `TestFollowerStoresABufferedLogAfterTwoRotationsWithAnUnreadableArchive`.
- **Status:** Open. No fix was built.

## Regressions of those fixes

A model tester confirmed both costs with nginx and logrotate. A rotation to `.bak` made the follower skip 4 of 6 buffered logs, with a gap (`TestFollowerStoresABufferedLogAfterARotationToABackupName`). A copy to `access-20270109.log.xz` before a trim stored 1,000 lines twice, as before the check existed.
The first is kept, because the double count that it prevents had no gap. No further fix was attempted.
