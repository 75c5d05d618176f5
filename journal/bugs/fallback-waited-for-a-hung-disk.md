# One hung disk delayed a query's next strategy by 10 s

- **Found by:** a model tester of the core.
- **How it showed:** A `GROUP BY` of 600,000 groups took 8 to 13 s instead of 1 to 2 s, and a top-k with a timeout of 9 s failed.
- **Cause:** The [wait for the calls of a failed round](failed-round-held-memory.md) included one that was blocked in a read.
- **Fix:** The wait ends once any call has waited 0.25 s for the node's disk.
- **Test:** `TestARoundDoesNotWaitForACallOnAHungDisk`.
- **Cost:** On such a node, the blocked call's memory still counts against the next strategy.
