# A follower of an earlier release repeated the rejects of a new loader

- **Found by:** a model tester of the loader.
- **Symptom:** A follower of 0.1.0 was left running after the upgrade, and the new `ingest` loaded its log too. The table had each record once, but some rejects twice.
- **Cause:** Earlier releases commit rejects visibly, as a load in the table of rejects, before the commit of the records tells them that another loader was first. The new loader does not advance that load.
- **Fix:** The catalog refuses such a batch once the file's load has rejects of a new loader. The batch does not say where its range of the file begins, so an overlap cannot be ruled out.
- **Cost:** The old follower exits with 1 at the next bad record of that file, and asks for the upgrade. `TestRejectsAreVisibleExactlyWhileTheirRecordsAre` now stores the rejects of 0.2.0 before the others.
- **Open:** The old loader's commit can still fall between a new loader's search for such rejects and the first commit that reveals its own. Closing that needs a condition in the commit, and was not attempted.
- **Test:** `TestLegacyRejectsAreRefusedOnceTheirLoadHasAttachedRejects` in `internal/catalog/state`. `TestLegacyRejectsAreNotRepeatedByARangeInProgress` expects the remaining failure.
