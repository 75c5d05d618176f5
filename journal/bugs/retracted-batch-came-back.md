# A retry of a retracted batch got 200

- **Found by:** the journal and the documents.
- **How it showed:** After 7 days it was stored again, and after the deletion of its extent it was a duplicate.
- **Cause:** Its identity expired like any other, and only the extent knew of the retraction.
- **Fix:** The identity of a retracted batch lasts as long as its extent, and a deleted extent's retractions last for another 7 days.
- **Test:** `TestRetractedBatchStaysRefused`.
- **Cost:** None.
- **Still open:** a batch that is retracted after its identity has expired (`TestBatchRetractedAfterItsKeyExpiredStaysRefused`). The identity cannot be computed from segments, which hold neither the key nor the body. Keeping all identities for 60 days would take about 300 GB per coordinator.
