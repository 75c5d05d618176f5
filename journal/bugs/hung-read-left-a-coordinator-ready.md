# A coordinator whose disk hung in a read stayed ready

- **Found by:** a model tester, on real processes. The check of hung disks then found that a hung checkpoint was never noticed either.
- **How it showed:** 15 s into the hang `/readyz` answered 200, and a statement with a timeout of 2 s had no reply after 10 s.
- **Cause:** Reads of the state hold the member's mutex, which the only stall detector needed. That detector watched only the log. The size metric waited for Pebble's manifest under the same mutex.
- **Fix:** Every call on the log and the state is timed. After 10 s the status is `recovering` without any lock, waiters for the mutex give up, a leader resigns, and the hung read itself fails. The size is measured after each commit.
- **Test:** `TestReadOfTheStateDoesNotBlockTheStallDetector`, `TestCoordinatorNoticesEachKindOfHungCall`.
- **Cost:** A statement that is reading the state when the disk hangs ends after up to 10 s, even with a shorter timeout. See [hung disks](../hung-disks.md).
