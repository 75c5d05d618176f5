# A day-file build made large writes time out

- **Found by:** a model tester of limits.
- **How it showed:** On a one-thread worker, a batch of 0.4 s got 504 after 30 s while a build ran.
- **Cause:** A large batch is indexed by a background job, so that a backfill yields to queries. Among long background jobs the oldest ran first, and a build lasts minutes. Merges and repairs waited in the same way.
- **Fix:** Writes, maintenance and builds [share the background's time](../background-kinds.md) as 2:1:1.
- **Test:** `TestBackgroundKindsShareTheCores`, `TestEndlessWritesStarveNoDayFileBuild`.
- **Cost:** A build takes longer by the work that it no longer delays.
