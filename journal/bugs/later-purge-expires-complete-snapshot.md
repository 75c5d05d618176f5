# The purge of a later batch made a complete snapshot fail

- **Found by:** a model tester of disputes.
- **Symptom:** Old records were loaded after an invoice's snapshot, expired and were purged. The invoice's query then failed as `expired`, although none of its records was gone.
- **Cause:** Every snapshot used the table's newest purged time, whichever extent that came from.
- **Fix:** A snapshot counts only the purged extents that had a commit before it (`state/loss.go`). Using the time only for partial snapshots was not enough, because a snapshot with a cutoff of its own was falsely partial too.
- **Test:** `TestPurgeOfLaterBatchesTakesNothingFromASnapshot`.
- **Costs and limits:** A table keeps 64 bounds and merges the closest, and has one bound for all purges before 0.3.0. Both can refuse a query that could be answered, but cannot admit an incomplete one.
