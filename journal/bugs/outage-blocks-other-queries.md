# Queries that waited for an outage made those on other times time out

- **Found by:** a model tester of the searches.
- **How it showed:** With both copies of January paused, eight bills for January made all bills for February time out in the queue.
- **Cause:** A child whose replicas were all silent was never abandoned, so a try held its slot and the driver's exchange lock until its connections timed out.
- **Fix:** Before a try, and every second during one, a query whose extents have only down or recently silent replicas has a worker ping them, without a slot. A parent that has no replica left tells the root directly; through the replies, three delegates on each level would each wait again.
- **Test:** `TestOutageBlocksNoQueryOnOtherTimes`, `TestRoundEndsSoonAfterBothCopiesHaveFailed`, `TestExtentOfASilentWorkerIsReadBesideALostOne`.
- **Cost:** A query starts again if both copies of an extent are silent for over 5 s. The first query to meet an outage that the catalog does not know holds its slot for up to 15 s. While a worker is down, a query makes one more pass over its extents.
