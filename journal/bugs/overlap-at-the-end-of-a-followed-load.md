# A file that began with the last records of a followed load counted them twice

- **Found by:** a model, from the documents and the code.
- **Symptom:** `ingest` accepted a file that began with the last stored lines of a log whose follower was running or had been killed.
- **Cause:** A follower stored the [suffix minima](overlap-at-the-end-of-a-load.md) only when it stopped. They change with each commit, and a range could only replace all attributes.
- **Fix:** Every commit stores them, atomically with its records. The minima form a stack, so the range's `end_tags` has only the number that stay and the new ones. The catalog rewrites only the index entries that change.
- **Test:** `TestOverlapWithTheEndOfAnUnfinishedFollowedLoadIsRefused`, `TestChangeOfEndTagsSendsNoOtherAttributes`, `TestCommitUpdatesEndTagsAndTheirIndex`. On real processes, 6 of 6 such files were refused, against 1 of 6 before.
- **Cost:** A follower's encoded range, which crosses the coordinators' links, grows as below. These are means of up to 100 commits to a load of 5,000 records. The effect on the links at 1,000 followers was not measured.

| Records per commit | Bytes before | Bytes after |
|---|---|---|
| 1 | 370 | 389 |
| 10 | 370 | 413 |
| 100 | 374 | 445 |
| 1,000 | 380 | 485 |
