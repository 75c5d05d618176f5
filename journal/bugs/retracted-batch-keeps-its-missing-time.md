# A retracted batch keeps its table incomplete

- **Found by:** a model tester.
- **How it showed:** A report by day stayed `expired` after the retraction of the batch whose record of 1970 was quarantined.
- **Cause:** All batches without a load share one missing time, and the planner follows one bound instead of a set of periods.
- **Fix:** Open. A time for each batch was considered and not built: it needs a catalog command and a key for every batch with an expired record, until an acceptance. The error names `loads --accept-expired`, which ends the refusal.
- **Test:** `TestRetractionOfABatchWithoutALoadClearsItsQuarantinedTime` expects the failure.
- **Cost:** None.
- **Attempts:** There was no time to try a fix for the open case before release 0.5.0.
