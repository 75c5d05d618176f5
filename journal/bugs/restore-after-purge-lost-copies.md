# Workers deleted what a restore right after a purge had fetched

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The restore exited with 0, and extents had no file.
- **Cause:** The restore found the purged extents' old copies intact, and the workers learned of the deletion at their next heartbeat.
- **Fix:** A worker fetches only after it has applied the assignments up to the start of the restore.
- **Test:** `TestImportCheckWaitsForEarlierDeletions`.
