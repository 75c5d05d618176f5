# A list of patterns exceeded the memory

- **Found by:** a model tester.
- **How it showed:** `LIKE ANY` with 20,000 patterns on 2,000,000 URLs took 5.6 GiB with `--memory 1GiB`.
- **Cause:** Each pattern has a bit for each text of the segment, and a scan reserved those of one pattern.
- **Fix:** Every scan reserves the matchers of its predicate before it compiles them. A top-k keeps its filters for all rounds, so it reserves those of all its segments.
- **Test:** `TestMatchesOfManyPatternsAreReserved`.
- **Cost:** The query gets 413 if its patterns do not fit: about 650 on a segment of 2,000,000 distinct texts with `--memory 1GiB`. One set of codes for a whole list would answer more, but would lose the term index. It was [built later](patterns-slowed-a-top-k.md), for lists that do not fit.
