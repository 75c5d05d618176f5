# Each waiting query repeated the search for a driver, and delayed other searches

- **Found by:** A model tester of network faults, as a possible regression of the search.
- **How it showed:** With 40 clients whose queries no driver could answer, 11 goroutines were in `searchDriver`. In the simulation, an answerable query that needed a search timed out after 30 s. On real processes it timed out in the queue for slots, as it did before searches existed.
- **Cause:** A coordinator runs one search at a time, in order of arrival, and did not remember a failed one.
- **Fix:** Queries [share a failed search](partitioned-queries-held-their-slots.md). One repeats it after 2 s, and only if no search is running or waiting.
- **Tests:** `TestUnanswerableQueriesDoNotDelayAnotherDriverSearch`, and `TestFailedDriverSearchIsRepeated` for a bridge that appears later. On real processes the answerable query took 2.5 to 3.6 s, with 40 or 150 clients.
- **Cost:** A worker that starts to bridge a partition is found about 2 s later, or more while other searches run.
