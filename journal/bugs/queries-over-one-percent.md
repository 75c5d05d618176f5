# Some queries send over 1% of the raw size

- **Found by:** the journal and the documents.
- **How it showed:** 3.0% for a top-1,000 at exponent 0.4, and 4.8% for a top-100 at 0.2. Small tables, many small groups and percentiles of text exceed 1% too.
- **Cause:** On flat data the k-th count is 12 to 14 over 24 workers, so keys that occur once on a worker matter.
- **Fix:** None. Coarser buckets, ideal entropy coding and omitting such keys on some workers were modeled; 8 of 32 settings gave a result, at best 2.8% and 4.4%.
- **Test:** The four tests in `driver/network_share_test.go` that expect a failure.
- **Cost:** None.
