# Moving purged record IDs delayed every deletion

- **Found by:** a model tester. No release has the bug.
- **How it showed:** After a purge of four million recent IDs, no extent of any table was deleted for 43 s.
- **Cause:** One step of the retention moved all IDs before it deleted anything.
- **Fix:** A step first deletes the extents that no window needs, and begins no further run after 2 s. The first deletion now came after 1 s.
- **Test:** `TestExtentWithoutRecordIDsIsDeletedWhileThoseOfAnotherAreRead`.
- **Cost:** An extent with recent IDs is deleted one step later. A later purge still waits for the run in progress, about 10 s for a million IDs.
