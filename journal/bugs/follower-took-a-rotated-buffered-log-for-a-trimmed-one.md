# A follower took a rotated buffered log for a trimmed one

- **Found by:** a model tester of the loader, with nginx and logrotate. It was a regression of the check for [a trimmed log](follower-doubled-the-tail-of-a-trimmed-log.md).
- **How it showed:** After a `copytruncate`, the whole new file was a gap if buffered workers had written equal requests on both sides of the truncation. The rotated file was intact, shorter than the load, being compressed, or an xz archive.
- **Cause:** Four common rows with two times sufficed for a load of the same log. The rotated file disproved the match only if it was readable to the load's end and lacked those rows.
- **Fix:** If a file with a rotated name begins like the load, one such file must contain the first 512 records of the new file consecutively. If there is only an unreadable one that was created or modified since the load's newest record, the match does not count for the live file. The change adds a condition to the check, so the check matches no additional file. Without such a file the rule is unchanged.
- **First attempt:** With the modification time alone, 2 of 120 files were still skipped with xz. logrotate gives an archive the modification time that the log had before the copy.
- **Test:** `rotation_evidence_test.go` in `internal/ingest/loader`.
- **Cost:** A match costs one more read of the rotated files that begin like the load. The check now misses a log that is copied to a rotated name and then trimmed to fewer than 512 records, or to any number if that copy is unreadable, and those records are stored twice (`TestFollowerSkipsALogThatIsTrimmedAfterACopyToARotatedName`, and the case of `TestFollowerSkipsATrimmedLog` with a copy, which passed before). A `copytruncate` of a buffered log can leave the same files.
- **Open:** A rotated file beyond the search is no evidence (`TestFollowerStoresABufferedLogAfterARotationToADistantDirectory`). Neither is an unreadable one that is older than the load's newest record.
