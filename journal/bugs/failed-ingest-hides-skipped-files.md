# A failed `ingest` did not name the files that it skipped

- **Found by:** A model tester of the loader.
- **Symptom:** One refused file kept a cron job from loading the later ones, and the output named only the first.
- **Cause:** The command starts no further file after a failure, and printed nothing for those.
- **Fix:** It names each. It still stops, because the cause may be an option that would misread the other files.
- **Test:** `TestIngestNamesTheFilesThatAFailureSkips`
