# One nearly full disk failed queries that the other copy could answer

- **Found by:** a model tester of the storage.
- **How it showed:** A query that needed a scratch file got 429 on every try while one replica had under 5% free.
- **Cause:** The error was `overloaded`, which is never tried on another replica, and the reserve was 200 GB on a disk of 4 TB.
- **Fix:** The leaf's error has a code of its own, which becomes `overloaded` only after all replicas have failed. `shard_unavailable` would have made two full disks a false outage. The reserve is at most 8 GiB.
- **Test:** `TestQueryLacksScratchSpaceOnlyIfBothCopiesDo`, `TestScratchReserveIsCappedAndLeavesTheTaskToTheOtherCopy`.
- **Cost:** None.
