# A restart removed the gap of a concatenated file

- **Found by:** a model tester of the loader.
- **How it showed:** A follower skipped a file of a loaded concatenation. After logrotate had deleted the first file, a restart stored 20 duplicates and removed the gap.
- **Cause:** The proof of the concatenation was only in memory.
- **Fix:** The gap has a tag with the hash of the file's first records and the ID of that load. The file stays refused while that load exists.
- **Test:** `TestGapOfAConcatenatedFileSurvivesARestartWithoutTheFirstFile`.
- **Cost:** One tag for each such gap, and one listing for each attempt on its file.
