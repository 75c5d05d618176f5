# An object that failed while its table was missing was not listed

- **Found by:** a model tester. 0.4.0 has the bug.
- **How it showed:** `ingest` of one day's prefix failed before `CREATE TABLE`. After the next day's prefix was loaded, `loads --check` passed without the first day.
- **Cause:** The failure of an object is a load, which needs the table, and only files had [deferred failures](first-failed-file-was-not-listed.md).
- **Fix:** All such objects of a command are one deferred failure, with their least and greatest key. It is written at the first failure and after the listing. A full listing that has both keys has each key between them, and stores or lists each object, so it clears the failure whatever its options are.
- **Rejected by reasoning:** An entry for each object costs three requests each, and the mark holds a few hundred. An entry for the command's prefix would stay listed after `day0` is followed by `day0/`, and would be cleared although the objects have been deleted.
- **First attempt:** Every command searched for ranges before its first listing. That raised the requests of a command with nothing to load from 4 to 6, and failed `TestLoadedObjectsCostOnlyTheirListing`. The range is now in the bucket's feed, and only that or an object that is not loaded starts the search.
- **Test:** `TestObjectThatLackedItsTableIsListed`, and the scenarios `missing_table*` of `TestScenarios` in `internal/ingest/bucket`.
- **Cost:** Two requests once for a command that has an object to load, and two updates of the mark for one that fails. A range whose objects are loaded through several narrower prefixes stays listed until the wider one is loaded, which stores nothing. An object between the two keys that is deleted before the next command is not reported, and a command that is killed has recorded only its first failure.
