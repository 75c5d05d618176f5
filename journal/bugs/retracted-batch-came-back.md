# A retry of a retracted batch got 200

- **Found by:** the journal and the documents.
- **How it showed:** After 7 days it was stored again, and after the deletion of its extent it was a duplicate.
- **Cause:** Its identity expired like any other, and only the extent knew of the retraction.
- **Fix:** The identity of a retracted batch lasts as long as its extent, and a deleted extent's retractions last for another 7 days.
- **Test:** `TestRetractedBatchStaysRefused`.
- **Retraction after the identity has expired:** The catalog keeps a 64-bit fingerprint of each request with a key or `dedup=content`, by sequence, as long as its extent. A retraction indexes it, and commits to that table then look theirs up (`TestBatchRetractedAfterItsKeyExpiredStaysRefused`, `TestLateRetractionRefusesOnlyTheRequestOfItsBatch`).
- **Cost:** 8.3 bytes per such batch: 43 GB per coordinator at 1,000 a second for 60 days, by calculation, beside 45 GB of history and keys. A copy of the state takes longer in proportion; it has a timeout only per chunk. With 1,000 writers, a commit took 43 and 44 µs with a request digest and its fingerprint, and 35 and 43 µs without (two runs on a loaded machine). Whole identities would take 300 GB. With 32 bits and 100 retracted batches, a valid one would be refused twice a day.
- **Batches of earlier releases:** They have no request digest, so the sweep that deletes such an identity stores a fingerprint of its key in the catalog instead (`TestLegacyBatchRetractedAfterItsKeyExpiredStaysRefused`, `TestLateRetractionRefusesOnlyTheKeyOfItsLegacyBatch`). After a retraction that `Idempotency-Key` is refused for any records, as after an early one, because their digest depends on the parser. It costs a read and a write of up to 512 bytes per such identity, and up to two more reads per commit to a table with a retracted request.
- **Still open:** An earlier release kept nothing of the identities that it deleted (`TestBatchWhoseKeyAnEarlierReleaseDeletedStaysRefusedAfterItsRetraction`). Nothing holds the key or the body, and refusing the records themselves would refuse the documented resend with a new key. Also, 7 days after the upgrade, workers stop computing the digests of earlier parsers and columns, so content that parses differently no longer matches.
- **Attempt at the second case:** The catalog reported legacy identities for as long as an upgraded table has a retraction. In a test of the catalog alone, a retraction after 14 days set that flag, but not the one for columns that an earlier release added, and it left the schema revision unchanged. A worker with a cached table would thus still skip the lookup. It was taken out: it would also add two parses to each `dedup=content` request until the extent is purged. It was not run with workers.
