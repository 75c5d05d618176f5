# After a directory link had returned to its first target, a restart listed a false gap

- **Found by:** a model tester.
- **How it showed:** "The previous file was not found", although all lines were stored.
- **Cause:** The first file had left the follower's mark, and was not added again when it became live.
- **Fix:** A live file that the mark lacks is added.
- **Test:** `TestScripts`, "a restart lists no gap after a directory link has returned to its first target".
- **Cost:** None.
