# A restore waited twice for one down worker

- **Found by:** A model tester of the operator's tools.
- **How it showed:** One of four workers was killed during a restore that needed about 85% of the other disks. 6 of 12 restores took 613 s instead of 310 s.
- **Cause:** The worker's fetched copies become pending only when the publication fails, after the first wait. That step discarded the worker's exclusion. So did any later stall of 15 s.
- **Fix:** A process that was down after a stall of 5 minutes stays excluded while it is down.
- **Tests:** `TestRestoreWaitsOnlyOnceForADownWorkerThatHasFetchedCopies`, `TestDownWorkerStaysExcludedUntilItReturns`.
- **Cost:** A process that returns and is cut off again between two stalls gets no second wait, unless no plan exists without it.
