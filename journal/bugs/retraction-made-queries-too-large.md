# After a retraction, every query on an extent was `too_large`

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The batches of several loads alternated in one extent, and one load was retracted. A query on the single segment was refused for the descriptors of "3445 segments".
- **Cause:** The [limit on descriptors](descriptors-of-wide-segments-outside-memory.md) counted a segment once for each range of live batches.
- **Fix:** It counts each segment once.
- **Test:** `TestSegmentCountsOnceHoweverManyRangesOverlapIt`.
