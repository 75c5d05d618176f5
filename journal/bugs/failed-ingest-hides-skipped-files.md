# A failed `ingest` did not name the files that it skipped

- **Found by:** A model tester of the loader.
- **Symptom:** One refused file kept a cron job from loading the later ones, and the output named only the first.
- **Cause:** The command starts no further file after a failure, and printed nothing for those.
- **Fix:** A shorter copy of a loaded file, which copytruncate can leave, still fails the command but skips no file. After any other failure the command stops and names each skipped file, because the cause may be an outage, or an option that would misread the other files.
- **Tests:** `TestIngestLoadsTheFilesAfterAnUnverifiableCopy`, `TestIngestNamesTheFilesThatAFailureSkips`
