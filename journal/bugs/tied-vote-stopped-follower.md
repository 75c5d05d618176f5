# A provisional vote on the layout stopped a follower

- **Found by:** a model tester of the loader.
- **Symptom:** It exited after two records, one of which had an address as its host.
- **Cause:** The tie was an error although more records could break it.
- **Fix:** A follower waits for up to 32 records. A finished file with a tie is still refused, because its layout is unknown.
- **Test:** `TestFollowerWaitsForTheRecordsThatDecideTheLayout`
