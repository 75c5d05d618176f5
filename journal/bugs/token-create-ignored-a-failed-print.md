# token create exited with 0 although it could not print the token

- **Found by:** a model that read the code.
- **How it showed:** With a full or closed output, a script got an empty token and a success.
- **Cause:** The error of the write was dropped.
- **Fix:** The command fails, and names the line to delete.
- **Test:** `TestTokenCreateFailsIfItCannotPrintTheToken`.
- **Cost:** None.
