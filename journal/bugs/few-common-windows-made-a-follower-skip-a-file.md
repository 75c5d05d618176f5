# A few common windows made a follower skip a file

- **Found by:** a model tester of the loader, with nginx and logrotate. All cases were regressions of the check for [a trimmed log](follower-doubled-the-tail-of-a-trimmed-log.md) and for the last file of a concatenation.
- **How it showed:** A whole file was a gap: after one page view before the health checks that ended another site's file, after a `copytruncate` of a buffered log of four workers, and if another site's file had the same relative name or was named after another port.
- **Cause:** The check accepted matching windows anywhere in the file, and took the variety of the file's own rows for that of the common ones. It compared names as they were typed, without any number of suffixes.
- **Fix:** The load must have every suffix minimum of a prefix of the file, which holds for each copy. The rows of those windows must not be repetitive, and those from the first window on, or the last 32 before the load's last window, must be varied. Four rows suffice only for a load of the same log, which needs its follow tag or its absolute path, and only at its last window or across 32 records. If the load's file is readable, it must contain the prefix. The message names `--as-new`.
- **Why the last window is optional:** A writer can append to the old file after `tail` has read it, so the trimmed file need not have the load's end (`TestFollowerSkipsATrimmedLogWhoseOldFileHasGotMoreLines`).
- **Test:** `part_end_match_test.go` in `internal/ingest/loader`.
- **Cost:** A candidate costs one read of the load's file. The check can miss a copy whose last rows repeat each other, unless the load is of the same log.
- **Open:** If the rotated file is beyond the search, the tags decide alone, and a buffered log can have those of a trimmed one (`TestFollowerStoresABufferedLogAfterARotationToADistantDirectory`). A trimmed log is missed if the later lines of its old file have replaced the end tags (`TestFollowerSkipsALogThatIsTrimmedToFewerLinesThanItsOldFileGets`).
