# The build of a summary exceeded a lowered --memory

- **Found by:** the journal and the documents.
- **Symptom:** A build decodes one segment at a time. For a segment that was merged with a larger budget, it allocated more than it had reserved, without a bound.
- **Cause:** The reservation was cut to the size of the class, and the build was not.
- **Fix:** The build reserves what it needs, and takes up to the size of its class again from the page cache. Beyond that the copy gets no summary until the budget is raised.
- **Test:** `TestNoSummaryIsBuiltOfSegmentsThatExceedALoweredBudget`.
- **Cost:** Queries read the segments of such a copy, which is slower.
