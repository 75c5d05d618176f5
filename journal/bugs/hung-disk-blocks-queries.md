# A hung disk blocked every query whose tasks were all on it

- **Found by:** a model tester of the searches.
- **How it showed:** With a stopped FUSE file system under the only task, queries timed out after 60 s, and never asked the other copy.
- **Cause:** A leaf was late only compared with its siblings, and the worker still answered pings.
- **Fix:** A worker refuses the pings of queries while a read has been pending for 5 s. For a disk that is only slow, leaves whose other copies are idle, or whose subtree is late, are hedged after a third of their time. The first version hedged any leaf without siblings, which could have slowed a busy partner in another row.
- **Test:** `TestOtherCopiesAnswerIfEveryTaskIsOnAHungDisk`, `TestHungDisksOfBothCopiesAreAnOutage`, `TestIdleCopiesAnswerIfEveryTaskIsSlow`, `TestSlowMachineWithMostLeavesOfAParentIsReplaced`, `TestDiskIsStalledOnlyWhileOneCallTakesLong`.
- **Cost:** Two mutex operations per read. A query on the only remaining copy, cold or unconverted, is as slow as before, and can still reach its timeout.
