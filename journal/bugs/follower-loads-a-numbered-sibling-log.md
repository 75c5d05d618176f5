# A follower loaded another log with a number in its name

- **Found by:** A model tester of the loader.
- **Symptom:** After a rotation to `access-20240131.log`, the follower of `access.log` also read `access-2.log`, with its own `--set` values or source. It read `access.log_8443` without any such rotation. Release 0.2.0 had only the second case.
- **Cause:** Any number matched any other in a rotation scheme, and any numeric suffix was a rotated name.
- **Fix:** A scheme claims only numbers of about the same width. A suffix such as `-2`, `_8443` or `.8443` is no usual name, so it counts only once the log's own file has been found under it. Such a log is no gap at a restart if a follower of any source has its load open.
- **Test:** `TestFollowerDoesNotLoadANumberedLogOfAnotherSource`
- **Cost:** A log that is rotated to `access.log-1` is treated like one in `olddir`: a file from before the first commit is a gap instead of being loaded. A numbered sibling is a gap at a restart if no follower stores it in this table, or if it has a banner and another source.
- **Limit:** `access.log.80` is still read as a rotated file, and so is `access.80.log` beside `access.1.log` (`TestFollowerDoesNotLoadALogWithTheNameOfARotatedFile`). Rotation makes the same names. Asking the catalog cannot decide, because the other follower may not have stored the file yet.
