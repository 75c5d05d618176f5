# Shared health checks were taken for copies

- **Found by:** a model tester of the loader. All cases were regressions of new checks for copies.
- **How it showed:** A follower skipped a file that began with four checks that ended another site's file. A second site's pipe exited for the same reason. An open pipe deferred its own requests after 1,100 shared checks. A monitored page of varying size made a follower skip its backlog. The log of a nearly idle second machine was refused.
- **Cause:** The checks accepted four different rows, or 32 different sizes, as proof of a copy. A monitor produces both.
- **Fix:** A file needs 32 varied rows against a load of another log. Rows of which half repeat another end a deferral, and do not count as four different ones for a pipe or another host name. A filtered copy also needs 32 different texts.
- **Test:** `shared_monitor_test.go` in `internal/ingest/loader`.
- **Cost:** Some copies count twice again, because a monitor gives the same evidence: under 32 records at the end of a concatenation that the follower cannot repeat, a filtered copy with few targets, a shorter copy with few different rows under another host name, and health checks that a restarted `tail -F` repeats.
- **Open:** A monitor with six targets still stops a new pipe, one with 32 a second machine's load, and one with varied targets and sizes a backlog. An open pipe still defers the first cycles of checks that begin a load. Each of these and of the costs has an expected-failure test: `TestFollowedPipeThatBeginsWithChecksOfSixTargetsOfAnotherSiteIsStored`, `TestShorterLogWithTheChecksOfManyTargetsOfAnotherHostIsLoaded`, `TestBacklogWithChecksOfVariedTargetsAndSizesIsStored`, `TestOpenPipeStoresTheFirstChecksOfAnotherLogWithoutADelay`, `TestFollowerSkipsAShortPartOfAConcatenationThatItCannotRepeat`, `TestFollowerSkipsAShortPartOfAConcatenationWhoseFirstFileIsGone`, `TestFollowerSkipsFourRecordsAtTheEndOfEachPartOfAConcatenation`, `TestFollowerDoesNotStoreABacklogWhoseFilteredCopyOfOneTargetIsLoaded`, `TestFollowerDoesNotStoreABacklogWhoseLargeFilteredCopyOfOneTargetIsLoaded`, `TestShorterCopyWithRepetitiveRowsIsRefusedUnderANewHostName`, `TestRestartedPipeDoesNotStoreItsRepeatedChecksAgain`.
