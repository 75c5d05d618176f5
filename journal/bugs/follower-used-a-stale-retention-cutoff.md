# A follower rejected valid records for a minute after a longer retention

- **Found by:** a model tester of the loader.
- **How it showed:** Ten seconds after the retention went from `60s` back to `60d`, a follower quarantined lines that were 90 s old, or exited with 1 without quarantine.
- **Cause:** The loader cached the cutoff for a minute, and its rejection is final.
- **Fix:** The first record of a chunk that precedes the cached cutoff refreshes it. That also corrects the extrapolation of a cutoff that does not advance.
- **Test:** `TestFollowerAcceptsRecordsRightAfterALongerRetention`.
- **Cost:** One request for the table per chunk with expired records.
