# A query alone on an idle cluster waited for its own memory

- **Found by:** a model tester of the search.
- **Symptom:** A top-10 per status, with 90% of the records in one status, ended in `timeout`. Other queries took 10 to 20 s meanwhile. Large rankings of several keys got 429 with no other query running.
- **Cause:** The pool took a query's other reservations for running work, so each wait lasted 10 s, and the waiter kept its core. The exchange took that 429 as a reason to divide a slice, which cannot divide one hash.
  The query got there because the partitions of four threads exceeded the memory together.
- **Fix:** All reservations of a query on a node have one owner, whose bytes count in the tests for `too_large` and for a deadlock. A wait lends its core. A scan visits only as many partitions at once as fit.
  An exchange finds an oversized hash in five failed rounds. A search for leaders or for a mode that lacks memory continues as an exchange over all keys.
- **Tests:** `TestAJobDoesNotWaitForItsOwnMemory`, `TestACycleThroughSiblingsRefusesTheYoungerJobAtOnce`, `TestAWaitForMemoryLendsItsCore`, `TestMoreThreadsDoNotMakeASearchExceedItsMemory`, `TestADominantGroupNeedsNoMoreMemoryThanOthers`.
- **Not chosen:** Refusing whenever the owner's bytes exceed the class. The columns of one exchange rightly wait for each other's merges, so running tasks and merges are marked.
- **Cost:** A search for all groups uses fewer threads if its partitions exceed a third of the memory for queries. The fallback prunes nothing, so it can send over 1% of the raw size.
