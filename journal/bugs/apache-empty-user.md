# Apache's empty user name was a bad record

- **Found by:** a model tester of the loader, as a lead; a model reproduced it.
- **How it showed:** A line with the user `""`, which any client can cause, stopped a load.
- **Cause:** The user field admitted no unescaped quote.
- **Fix:** It admits exactly `""`.
- **Test:** `TestSeparatorsWithinValues`.
- **Cost:** None.
