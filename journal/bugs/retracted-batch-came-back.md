# A retry of a retracted batch got 200

- **Found by:** the journal and the documents.
- **How it showed:** After 7 days it was stored again, and after the deletion of its extent it was a duplicate.
- **Cause:** Its identity expired like any other, and only the extent knew of the retraction.
- **Fix:** The identity of a retracted batch lasts as long as its extent, and a deleted extent's retractions last for another 7 days.
- **Test:** `TestRetractedBatchStaysRefused`.
- **Retraction after the identity has expired:** The catalog keeps a 64-bit fingerprint of each request with a key or `dedup=content`, by sequence, as long as its extent. A retraction indexes it, and commits to that table then look theirs up (`TestBatchRetractedAfterItsKeyExpiredStaysRefused`, `TestLateRetractionRefusesOnlyTheRequestOfItsBatch`).
- **Cost:** 8.3 bytes per such batch: 43 GB per coordinator at 1,000 a second for 60 days, by calculation, beside 45 GB of history and keys. A copy of the state takes longer in proportion; it has a timeout only per chunk. With 1,000 writers, a commit took 43 and 44 µs with a request digest and its fingerprint, and 35 and 43 µs without (two runs on a loaded machine). Whole identities would take 300 GB. With 32 bits and 100 retracted batches, a valid one would be refused twice a day.
- **Still open:** Earlier releases stored no fingerprint (`TestLegacyBatchRetractedAfterItsKeyExpiredStaysRefused`). Once such an identity has expired, nothing holds the key or the body, and refusing the records themselves would refuse the documented resend with a new key.
