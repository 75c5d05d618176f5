# An archive whose first line had an early time was lost

- **Found by:** a model tester of the loader.
- **Symptom:** A download that outlasted a rotation made the file look older than its predecessor.
- **Cause:** One record's time overruled the modification time of a compressed file.
- **Fix:** The ranges of the first 20 rows are compared. If they still disagree with the modification times, a file that is not stored is a gap.
- **Test:** `TestRestartStoresAnArchiveThatBeginsWithALongRequest`, `TestArchiveWithEarlierRecordsAndALaterModificationTimeIsAGap`
- **Cost:** A file that was left out and is then compressed with a new modification time can be a false gap.
