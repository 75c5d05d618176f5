# Counting lookups, replaced plans and canceled duplicates

The count must be complete, and must not delay the answers of a healthy cluster. Three kinds of bytes were missing.

| Bytes | Option | Result |
|---|---|---|
| A leaf's fetch of a lookup | The leaf reports it | Not built: the loss of a leaf's reply is not noticed, and a fifth of the tasks have a duplicate whose reply may be dropped |
| | Collect all ledgers after such a query | Not built: one more round on every worker |
| | **The parent that serves the fetch counts it** | No message and no delay. The leaf's ledger keeps it as served for that parent, so it survives the parent's failure |
| A replaced plan | Collect after every error | Not built: each refused or timed-out query would call every worker, when the cluster is busiest |
| | **Collect once the statement continues** | It overlaps the next plan |
| The answer to a canceled duplicate | Wait for it | The parent would wait for the stalled worker that the duplicate has just overtaken |
| | Count it as large as the winner's result | Too high whenever the loser has not finished, which is the usual case |
| | **Count the answer to a cancellation in advance** | Exact if the cancellation arrives first. With tied duplicates on 100 simulated workers, a round reported 14,131 of 15,403 bytes before, and all of them now |

A result that crosses its cancellation is larger than the expected answer. The parent's next report adds the difference, but after the last round no node
can know in time that it was sent. Duplicates run only in rounds whose messages are under 1/4,000 of the raw size, which bounds that omission.

`TestNetworkBytesEqualTheTrafficOfGeneratedQueries` compares the count with the simulated network's, on 100 queries with joins, subqueries, uncached lookups and forced fallbacks.
Before the fixes, it stopped at a query that reported 124,390 of 298,088 bytes.
