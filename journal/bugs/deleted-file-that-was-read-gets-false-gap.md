# The deletion of a rotated file that had been read was a gap

- **Found by:** A model tester of the loader.
- **Symptom:** A restarted follower read `access.log.1` to its end, but listed "the previous file was not found" if that file was deleted before the live log's first row.
- **Cause:** A resumed load counted as unwatched until it was closed, so the last search had to find its file again.
- **Fix:** Two complete searches that find the file suffice, because they have opened or listed the later files. One can miss a file that is being renamed. The count restarts whenever the watcher may have missed a file.
- **Test:** `TestDeletionOfARotatedFileThatWasReadAfterARestartIsNoGap`
- **Cost:** At most one more directory search per open load after a restart or a pause.
