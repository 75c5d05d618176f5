# A follower ignored its log after a directory link changed

- **Found by:** a model tester.
- **How it showed:** The follower stayed at 50 of 150 records without a message. Its restart omitted the rotated file as preceding a first start.
- **Cause:** The path was resolved once, and the result was both the location of the files and the identity of the marks.
- **Fix:** Each poll resolves the given path. The label and the marks stay with the path of the first start, which a mark of the given path records.
- **Test:** `TestScripts`, "a follower reads the log that a changed directory link names" and the two scenarios after it.
- **Cost:** One or two more catalog reads for each log name that a command looks up. A link that changes while no follower runs gives a gap for the file left behind.
