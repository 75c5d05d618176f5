# A follower of an earlier release repeated the rejects of a new loader

- **Found by:** a model tester of the loader.
- **Symptom:** A follower of 0.1.0 was left running after the upgrade, and the new `ingest` loaded its log too. The table had each record once, but some rejects twice.
- **Cause:** Earlier releases commit rejects visibly, as a load in the table of rejects, before the commit of the records tells them that another loader was first. The new loader does not advance that load.
- **Fix:** The catalog refuses such a batch once the file's load has rejects of a new loader. The batch does not say where its range of the file begins, so an overlap cannot be ruled out.
- **Cost:** The old follower exits with 1 at the next bad record of that file, and asks for the upgrade. `TestRejectsAreVisibleExactlyWhileTheirRecordsAre` now stores the rejects of 0.2.0 before the others.
- **Test:** `TestLegacyRejectsAreRefusedOnceTheirLoadHasAttachedRejects` in `internal/catalog/state`.

## During a range of the new loader

- **Found by:** A model that made the fix above.
- **Cause:** The old loader's commit could fall between the new loader's search for such rejects and the first commit that reveals its own.
- **Fix:** That commit retracts the hidden rejects of the load, so the commit that names them is a conflict, and the new loader repeats the range. The new loader also searches again after it has stored the hidden batch, and stores a smaller one if it finds more.
- **Measured:** A loader of 0.2.0 and a new one were started together on each of many files with one bad record. Without the fixes of this file, 662 files gave 906 rejects. With them, 580 files gave 580, and every loader exited with 0.
- **Failed attempt:** Refusing the old loader's batch while hidden rejects exist. The rejects of an abandoned attempt then ended the old follower too, which `TestRejectsAreVisibleExactlyWhileTheirRecordsAre` showed.
- **Cost:** One more request to the catalog for each range with rejects. An old loader's commit of rejects reads the list of extents of their table.
- **Test:** `TestLegacyRejectsAreNotRepeatedByARangeInProgress`, `TestLegacyRejectsDiscardTheEarlyRangesOfOnlyTheirLoad`, `TestRejectsThatAnEarlierReleaseStoresAfterTheSearchAreOmitted`.
