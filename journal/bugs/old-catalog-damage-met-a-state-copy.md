# Old damage in the catalog was first read by a state copy

- **Found by:** a model tester, by reading the code. It was not shown on real processes.
- **How it showed:** With three members, one disk is replaced. The copy reads a block of its source that was damaged long ago, the source discards its directory too, and the cluster waits for `recover`.
- **Cause:** Nothing else read cold blocks.
- **Fix:** Each member reads its whole checkpoint, a minute after its start and an hour after each pass. It does so only while all others take part in Raft, since damage costs the directory. A single coordinator does not scrub.
  The reads use the caches, as a copy does, so damage below a cached block is found only after its eviction.
- **Test:** `TestScrubRepairsDamageBeforeACopyNeedsTheState`, `TestScrubDiscardsNothingWhileAnotherMemberIsDown`.
- **Cost:** During a pass, about 1 MiB of reads and one probe of each member a second, outside the mutex. At that rate, 35 GB take 9 hours.
