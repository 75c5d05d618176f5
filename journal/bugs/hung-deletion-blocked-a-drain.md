# A frozen disk blocked the drain of its partner

- **Found by:** a model tester, on real processes.
- **How it showed:** After a purge, a worker with a frozen file system verified nothing any more, and its partner was still `draining` after 130 s.
- **Cause:** The reconciler's only goroutine waited in `unlink`. It could also wait for a canceled fetch.
- **Fix:** It waits for 5 s, and then detaches the call. Until that returns, the copy is reported as incomplete, and is neither offered nor fetched. The goroutine that reported damage past a blocked reconciler is gone.
- **Test:** `TestHungDeletionDoesNotBlockAVerification`, `TestCopyWithAHungDeletionIsNeitherCountedNorOfferedNorFetched`, `TestWorkerNoticesEachKindOfHungCall`.
- **Cost:** A goroutine for each deletion. Four hung deletions delay all later ones on that worker.
