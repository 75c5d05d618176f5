# A batch with quarantine that the cutoff refused left its period billable

- **Found by:** a model tester.
- **How it showed:** A month's sum had status 200 after a 413 for 100,001 expired records. With an expired time in `set`, every retry got 504, and with `dedup=record` the worker repeated the attempt.
- **Cause:** The worker omitted the report of a refusal whenever it meant to quarantine the records next. That second parse can exceed the limit of rejects, and does not compare a constant with the cutoff.
- **Fix:** The write records the time that the catalog has refused, and reports it in one place, if the request ends with a final error. Another parse follows only if the refused time is not before the cutoff that the last one used, so an expired constant gets 410.
- **Test:** `TestPeriodThatLacksARefusedOrQuarantinedRecordIsExpired`.
- **Cost:** None for a stored batch. After such a 413 the table needs `--accept-expired` up to the cutoff, even if smaller batches are then quarantined.
