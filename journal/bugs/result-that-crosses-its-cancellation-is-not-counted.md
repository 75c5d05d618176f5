# Open: a result that crosses its cancellation is not counted

- **Found by:** reading, when the [answers to canceled duplicates](../byte-counts.md) were added to `network_bytes`.
- **How it showed:** If both copies of a task finish in a query's last round, the count has the answer to a cancellation instead of the later result.
  50 simulated rounds on 100 workers, with exponential task times and results of a few bytes, reported 533,972 of 535,857 bytes. 42 of them were short, by at most 1.0%. With tied duplicates it was 805,626 of 810,364, and at most 1.3%.
- **Cause:** The parent reports when it has the first result. Only the other worker knows by then whether it has sent one too.
- **Fix:** None is possible without waiting for that worker, which is the delay that a duplicate exists to avoid. Counting a result for each loser would be too high instead.
  A round has duplicates only if its messages are estimated at 1/4,000 of the raw size or less, so the omission is about 0.025% of that size at most.
- **Test:** `TestReportedBytesIncludeAResultThatCrossesItsCancellation` expects the failure: 274 of 295 bytes.
- **Cost:** None.
