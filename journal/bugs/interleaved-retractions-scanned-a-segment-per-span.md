# After interleaved retractions, a query scanned each segment once per live span

- **Found by:** a model tester of the limits. The [check of costs](../cost-check.md) finds it with nearly every query.
- **How it showed:** With every second of 40,000 batches retracted, a mode and a median per customer went from 0.06 s to a timeout after 30 s, and took 19 s with a rebuilt day file.
- **Cause:** `Store.Acquire` returned a slice for each live span, and each slice passed over its whole segment. `listDays` copied a day's set of batches several times for each span.
- **Fix:** A slice may have gaps (`segment.JoinSlices`), which a bitmap of the batches tests in the same pass. Only consecutive ranges that ascend and do not overlap are joined, so a lease has each requested batch as often as before. `listDays` collects the spans of a day, and computes its three sets once.
- **Test:** `TestInterleavedRetractionsNeedOnePassOverASegment`, `TestPlanOfADayIsLinearInItsLiveSpans`. The random slices of `segmenttest.BuildSlices` and of the driver's day clusters now have gaps, so every operator is compared with a naive computation on them.
- **Cost:** 4 bytes per batch of a segment that has a gap, for the duration of a lease. Nothing for other segments.
