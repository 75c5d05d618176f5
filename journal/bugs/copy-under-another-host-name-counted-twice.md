# A shorter copy, a restarted follower and a followed pipe ignored a load of another host name

- **Found by:** a model tester of the loader.
- **How it showed:** A copy with 7,777 of a log's 10,000 stored lines, loaded on another machine without `--source`, counted twice. So did a rotated file that had been loaded there before its follower restarted, and a followed pipe that was repeated under a new host name.
- **Cause:** The check of other sources ignored a file that ends between two checkpoints, and ran for a follower only at its first start.
- **Fix:** These cases are now refused if the verified common prefix has rows that differ apart from their times: four for a manual load, and 32 with a time for a follower. A follower of a file lists a gap and continues. An open pipe waits while it ends within such a load. Equal banners and health checks of two machines are stored as before. The check has since been [restricted](shared-health-checks-were-taken-for-copies.md), because monitors triggered it.
- **Test:** `TestShorterCopyIsRefusedUnderANewHostName`, `TestRestartedFollowerSkipsAFileOfAnotherHostName`, `TestFollowedPipeIsRefusedUnderANewHostName`, and the three tests with health checks in the same file.
- **Cost:** One more search for a pipe, and for each new file that a follower finds at its start or already rotated.
- **Second fix:** A model reproduced that a live file which appears while its follower runs counted twice. It is now checked if it has 32 varied rows when the follower first reads it. A file with a banner is searched by its first row, or every follower of a fleet would list all of the fleet's loads at each rotation (`TestRunningFollowerSkipsANewLiveFileOfAnotherHostName`, `TestRunningFollowerStoresANewLiveFileThatBeginsLikeAnotherHosts`). That costs one search per such file. As after a restart, it is also a gap if two machines have equal logs with 32 varied rows, and no `--source`.
- **Why the rest stays:** Fewer varied rows than the limits count twice (`TestCopyWithFewVariedRowsIsRefusedUnderANewHostName`, `TestRestartedFollowerSkipsAShortFileOfAnotherHostName`). `TestIdleHostWithTheHealthChecksOfAnotherIsLoaded` and `TestRestartedFollowerStoresAMonitorCycleThatAnotherHostAlsoGot` have the same input, and need the opposite result.
- **Open:** The check precedes only the first commit, so a file that grows from fewer rows counts twice as a whole (`TestGrowingFileWithFollowersOnTwoHostNamesIsStoredOnce`).
- **Failed attempt:** A follower repeated `checkOtherSources` once, when a file that it had begun to store reached 32 varied rows. With two followers of 1,000 lines on the test cluster whose polls were 300 ms apart, 8 of 8 runs stored 1,031 rows and listed a gap, instead of 2,000 rows. With simultaneous polls, 7 of 8 runs still stored 2,000, and so did the test: both followers check before either commits. It also caused a regression. Two machines whose logs began with the same 40 varied requests, 10 of them in the first poll, stored 150 of 180 rows and listed a gap; all 180 are stored without it. It was not kept.
