# Open: a follower stores the one remaining record of an edited log again

- **Found by:** a model tester of the loader.
- **Symptom:** After `tail -n 1` had replaced the log, that record counted twice.
- **Cause:** One equal record was no evidence, because two equal requests can be on either side of a rotation.
- **Fix:** For a log of up to ten records, which the sample covers: a live file that begins with a stored record with a time is refused if the previous file is gone. Beyond that, the catalog does not know the record. Comparing times instead would refuse most files of a busy log that is rotated to a distant directory, which leaves the same files as the edit.
- **Test:** `TestFollowerSkipsAnEditedLogWithOneStoredRecord`, `TestFollowerStoresAnEqualRecordOnEachSideOfARotation`, `TestFollowerSkipsALongEditedLogWithOneStoredRecord`
- **Second fix:** A model found that the last two to nine of 10,000 records counted twice as well. From four varied records on, [the end tags](follower-cannot-repeat-some-concatenations.md) of the log's own load now make the file a gap (`TestFollowerSkipsALongLogThatAnEditReducesToItsLastRecords`).
- **Why the rest stays:** One record has no fix. `TestFollowerStoresARepeatedRequestAfterARotationToADistantDirectory` has the same files and catalog, and needs the opposite result. A client that repeats two or three requests across such a rotation gives the same input too.
