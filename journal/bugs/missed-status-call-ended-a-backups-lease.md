# One missed status call ended a backup's lease

- **Found by:** a model tester.
- **How it showed:** A backup's coordinator was paused for 4 s. Workers deleted both copies of an extent that only the backup still needed, and it failed.
- **Cause:** The 10 minutes for an unreachable coordinator counted from the purge, and a pin had kept the extent for longer.
- **Fix:** The leader deletes nothing until every call to that coordinator has failed for 10 minutes. Its last reported lease would not do, because it may have started a backup since.
- **Test:** `TestBackupKeepsItsExtentsUntilItsCoordinatorHasBeenUnreachableForTheWholeWait`.
- **Cost:** While a coordinator is down, each new leader waits 10 minutes before it deletes an extent.
