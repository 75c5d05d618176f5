# A period was billed in part after the cutoff had refused or quarantined its first days

- **Found by:** a model tester.
- **How it showed:** With a retention of 30 days, 11 of 30 daily records went to the rejects. The sum of all 30 days was 19,000 instead of 30,000, with a receipt. A refused batch or file had the same effect.
- **Cause:** A snapshot reported its cutoff only if a stored record was before it.
- **Fix:** Workers, loaders and consumers report the time of such a record before they refuse or quarantine it; see [the cutoff](../expiry-cutoff.md#records-that-the-cutoff-kept-out).
- **Test:** `TestPeriodThatLacksARefusedOrQuarantinedRecordIsExpired`, `TestExpiredMessageIsABadMessage`, the scenario `expired` of buckets, `TestSnapshotsAreUnchangedOrExpiredUnderRandomPurges`.
- **Cost:** One read on the leader for each batch with an expired record, and none for others.
