# A stall of reads stopped a cluster with one coordinator down

- **Found by:** a model tester, on real processes, before the detection of hung reads was released.
- **How it showed:** With one of three coordinators down, reads of another's state stalled for 14 s. A minute later it still waited for "a leader or an answer from all 3 members".
- **Cause:** A hung read fails the store, and every reopening of the directory counted as a restart, although the process had forgotten nothing. A read error did the same in all releases.
- **Fix:** The process keeps the term and the last position of its log, and skips the restart rule if the directory has the same. A failed checkpoint no longer skips the last write of the log.
  Being "at least as fresh" was rejected: an outdated log can end in a later term, and the leader would commit its wrong entries by their index.
- **Same fault, two more outages:** A leader with a hung call campaigned as soon as it rejoined, so it won against a single follower and stopped again, without end; it now only votes for 3 s.
  A single coordinator stopped for the hung removal of an obsolete table, which delays no statement; it now only logs that.
  Ignoring only the removal passed its unit test and changed nothing on FUSE: the removal holds the directory's lock, so the next checkpoint hangs too. That is now tolerated while the removal hangs.
- **Test:** `TestMemberResumesAfterAFailedReadWhileAnotherIsDown` and its neighbors, `TestRandomReadFailuresKeepEveryAcknowledgedCommandOnce`, `TestLeaderWithAHungCallLetsTheOnlyFollowerLead`, `TestSingleMemberStopsForAHungCallUnlessThatIsACleanup`.
- **Cost:** A single coordinator makes no checkpoint during a hung removal, so its log grows in memory, as in 0.4.0.
