# A restore published copies that were lost while it ran

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Two disks were replaced during a restore, which exited with 0 and left extents without a copy.
- **Cause:** A fetched copy counted for good, and no repair runs during a restore.
- **Fix:** The last command names the processes that fetched the copies, and fails if one is down or was replaced. Their tasks are then repeated.
- **Test:** `TestRestoreFetchesCopiesThatWereLostBeforeItsEnd`.
- **Cost:** A worker that only restarted verifies its copies again, and fetches the merged ones.
