# `--follow --as-new` stored a log twice at a rotation

- **Found by:** a model tester of the loader.
- **How it showed:** 2,850 requests gave 4,228 records.
- **Cause:** `--as-new` made a new load of an archive that was shorter than its load.
- **Fix:** A follower never takes a shorter copy for a new file.
- **Test:** `TestFollowerWithAsNewSkipsAShorterArchive`.
- **Cost:** None.
