# A restart lost the late lines of a log that had been compressed

- **Found by:** a model tester.
- **How it showed:** With `compress` and no `delaycompress`, 115 of 135 lines were stored, and no gap was listed.
- **Cause:** Only the follower's descriptor reached the deleted file. Its successor took the archive for the whole file.
- **Fix:** The position mark records a deleted file for as long as it may have a writer or has unread bytes. A stopping follower lists the gap, and so does the successor of a killed one. The guide recommends `delaycompress`.
- **Test:** `TestScripts`, "a follower that is killed while a deleted file has a writer leaves a gap" and the two scenarios after it.
- **Cost:** Where the writer cannot be seen, a restart before the file counts as finished gives a gap that may be false. Nothing shows lines that were written to the deleted file while no follower had it open.
