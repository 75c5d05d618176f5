# A second restore of one backup gave a false gap

- **Found by:** a model tester of the loader.
- **How it showed:** All 200 records were stored, but the follower reported a lost gap and listed a new one.
- **Cause:** The provisional gap of the first rollback stayed among the follower's known offsets after its removal.
- **Fix:** Its removal also deletes that entry.
- **Test:** `TestSecondRestoreOfABackupIsNoGap`.
