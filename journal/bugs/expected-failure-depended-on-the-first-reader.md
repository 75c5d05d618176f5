# An expected failure depended on which goroutine read first

- **Found by:** CI.
- **How it showed:** `TestStatementInAHungReadOfTheCatalogEndsAtItsTimeout` reported that its known bug was gone, in 10 of 300 runs without the race detector.
- **Cause:** The test, not the product. Its writer and its statements had timers that fired at the same virtual time. If the application of a commit made the first hung read, the statements only waited for the mutex, and that wait does end at the timeout. Under the race detector a test on the virtual clock has one thread, and so one order.
- **Fix:** No batch is written during the hang, and the test repeats the hang up to ten times, at other phases of the node's timers. Every one of them must end in time for the bug to count as gone.
- **Test:** 2,000 of 2,000 runs showed the bug, each in its first hang.
