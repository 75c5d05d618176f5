# A slow copy of a refused backlog was stored

- **Found by:** A model tester of the loader.
- **How it showed:** 1,000 lines counted twice after a copytruncate that spanned several polls.
- **Cause:** Only the first pass over the copy was checked, and it ended before the common records.
- **Fix:** A shorter copy is not read while the live file is refused.
- **Test:** `TestSlowCopyOfARefusedBacklogIsNotStored`
