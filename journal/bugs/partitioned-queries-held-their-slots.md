# Queries that needed both sides of a partition kept taking all slots

- **Found by:** A model tester of network faults.
- **How it showed:** While 24 clients queried a table that no driver could answer, 7 of 8 queries on a table with a copy in each zone timed out in the queue.
- **Cause:** A query stayed out of the slots only while all replicas of one of its extents were listed as silent. A probe from their own side of the partition removed them from that list.
- **Fix:** The coordinator remembers, for a minute, the up to four pairs of replicas with which a search ruled out every worker. A query that needs all of them takes a slot only after one worker has reached each pair. Only current pings hold a query back.
- **Test:** `TestQueriesThatNeedBothSidesOfAPartitionTakeNoSlots`. On real processes all 8 queries answered, the first in 5.1 s and the others within 0.9 s.
- **Cost:** Queries still hold slots until the first search has failed, which took about 10 s there. While a failed search is remembered, each probe makes another pass over the query's extents. A search that ends at its limit of rounds with candidates left is not remembered.
