# An archive of 0 bytes counted as loaded

- **Found by:** a model tester.
- **How it showed:** "No records" and exit status 0 for a `.gz` file whose writer had failed.
- **Cause:** The encoding comes from the first bytes, so such a file was an empty text.
- **Fix:** A finished file or object of 0 bytes with such an extension is a truncated archive. A follower is exempt, because a server that compresses its log leaves one when it gets no request.
- **Test:** `TestScripts`, "an archive of 0 bytes is listed until it is replaced"; `TestScenarios/empty_archive`.
- **Cost:** Its load has no content to recognize a correction by, so that needs `--replace`.
