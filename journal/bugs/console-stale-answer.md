# The console showed an answer under another statement

- **Found by:** a model tester of the console.
- **How it showed:** After a click in the history, a pasted link or Back, the previous "Exact" answer stayed, and could be downloaded.
- **Cause:** Only running a statement cleared the result.
- **Fix:** Navigation clears it. While the form differs from the answered one, the result names its own statement and has no download.
- **Test:** `TestAnswerIsNotShownForAnotherStatement`.
- **Cost:** None.
