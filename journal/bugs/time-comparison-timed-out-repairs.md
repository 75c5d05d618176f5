# The comparison of a copy's times timed out repairs

- **Found by:** A model tester of the [previous fix](outdated-catalog-destroyed-correct-copies.md), on real processes. That fix had introduced each case.
- **How it showed:**
  1. An unconverted extent of 0.1.0 with 86 million records was not repaired in 250 s, instead of 1.5 s. Its source read 1.6 TB of 435 MB of files.
  2. After a drain and a restart, a quarantined foreign copy had its ordinary name again. No query read it.
  3. A deletion whose call to the catalog failed left an ordinary copy until the next full assignment list.
- **Causes:**
  1. `HasOtherTimes` looked up each row's code in the dictionary, through a buffer of one chunk. The call's timeout of a minute then discarded all progress.
  2. A copy is renamed before it is compared, and only a repair renamed it back.
  3. `DeleteUnassignedCopy` returned the call's error, and the reconciler does not retry a deletion.
- **Fix:**
  1. The dictionary is read once, in order, and the rows only if it has a value outside the bounds. A slow disk could still exceed the timeout, so a source lists its files after 10 s without a result. The target, a backup and a deletion compare without a timeout. The repair of case 1 took 6.5 s on a loaded machine.
  2. The last candidate is quarantined again if it is foreign.
  3. Without a reply, the copy is compared with the totals of the registration, and deleted unless it is foreign.
- **Tests:** `TestHasOtherTimesReadsEachChunkOnceForUnorderedCodes`, `TestSlowComparisonOfTimesDoesNotTimeOutTheSourceOfARepair`, `TestSlowForeignCopyFailsABackupAndTheTargetOfARepair`, `TestUnassignedForeignCopyStaysQuarantinedAfterARestart` and `TestDeletionWithoutAReplyOfTheCatalogRetainsOnlyAForeignCopy`.
- **Cost:** One bit per distinct time of a file that has a time outside the bounds. Up to 10 s for each listing by a slow source.
- **Still open:** A foreign copy whose comparison takes over 10 s is a source until a query, a backup or its conversion has compared it (`TestSlowForeignCopyIsNoSourceOfARepair`). The target refuses the result, but may by then have replaced its own incomplete copy.
