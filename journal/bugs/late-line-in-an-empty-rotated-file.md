# A restart missed the late lines of an empty file in `olddir`

- **Found by:** A model tester of the loader.
- **Symptom:** A line that an old server process wrote there was neither stored nor a gap.
- **Cause:** A restart found such files only through their loads, and an empty one has none.
- **Fix:** It also opens the later empty files that are named like the file of a resumed load. A log's first file has no predecessor, so the mark with its inode stays while it is empty and has a writer.
- **Test:** `TestRestartReadsLateLinesOfAnEmptyFileInAnotherDirectory`, `TestRestartReadsLateLinesOfAnEmptyFirstFile`
- **Cost:** One more listing of the directory for each such load at a start.
