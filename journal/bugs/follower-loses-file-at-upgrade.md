# After an upgrade from 0.1.0, a follower lost the file that it had been reading

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A log that was rotated to `olddir` during the upgrade lost 20 of 60 lines, and no gap was listed.
- **Cause:** Loads of 0.1.0 had no tags, so the start looked like a first one.
- **Fix:** The catalog derives a tag from such a load's name, when it migrates, imports or commits it. A follower without tagged loads searches for their files, or lists a gap.
- **Test:** `TestFollowerContinuesAfterOneOfRelease010`, `TestLoadsOfRelease010AreTaggedWhenMigratedImportedOrCommitted`.
- **Cost:** The migration to version 3 reads every load.
