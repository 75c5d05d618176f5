# Tree depth, lost reports and blocked links

On [1,000 workers](where-the-time-goes.md), eight of the ten slowest queries were top-1,000. This entry follows up three findings of that run.
The changes have since run on [12 real workers](slow-machine-and-lost-zone.md), which is too few to show what the depth gains.

## The coordinator's 50 ms

We suspected the receipt, post-processing and encoding. **All three guesses were wrong.** A receipt holds at most 1 KB of rows, and in a `perf` profile of 65 top-1,000 queries the coordinator's
whole handler took 1.5 ms of CPU time each: 0.3 ms for the receipt and 0.5 ms for JSON.

The time is the collection of byte counts. Once a hedge has overtaken an aggregator, that aggregator's count is lost, and the coordinator asked all 1,000 ledgers before it answered.
That is one more round with the usual tail. It shows in the run's `coordinator_bytes`, to which it adds about 25 KB:

| Queries of the healthy run | Without those bytes | With them |
|---|--:|--:|
| Top-1,000 | 14 queries, 18 ms in the coordinator | 38 queries, 61 ms |
| All others but flat rankings | 788 queries, 17 ms | 130 queries, 53 ms |

The narrow tree has about 230 aggregators to overtake, and the wide one 32. In the experiment with two levels, 1 of 12 top-1,000 queries needed the collection instead of 10, and the coordinator took 19 ms instead of 39.

| Option | Outcome |
|---|---|
| Answer first, and count later | Not built: the answer and its receipt both state the bytes. |
| Send each caller's count with every reply | Not built: every query would pay for it. |
| Ask only the callers | **Chosen.** In the wide tree only the driver and the aggregators that it has called make calls, so the driver knows them all. On 100 simulated workers, 11 requests replace over 100. |

The short collection holds under these conditions, and otherwise the full one follows:

- One driver ran, no round used the narrow tree or an exchange, and no leaf had an attachment to fetch.
- Every caller answers within half the usual timeout. A silent aggregator therefore costs about 50 ms more than before.
- No caller has restarted since the query began, which its ledger's uptime shows.

It omits the answer to a canceled call that is still under way, as the count after the hedge of a leaf always did. It changes no stored state and no answer, so retractions, expiry, repairs and backups do not meet it.

The driver's 10 ms remain. The same profile has 12 ms, with no single cause: merging keys 3.4 ms (2.4 of them to decompress), merging buckets 2.8 ms, and estimating the bound 1.7 ms.
The wide tree adds to the merges, since the driver gets more replies. Of the 7 ms in HTTP, an empty result has 2.6; we did not measure the client's decoding or the transfer of the 77 KB.

## The depth of the tree

The wide tree sends a message 64 times in sequence, and was limited to 6 KB, which a link of 100 Mbit/s carries in 0.5 ms. The limit now grows with the driver's `--bandwidth`, and is bounded by its memory.
Rounds of unknown size keep the narrow tree. Without the flag we assume 10 Gbit/s. We do not measure the rate, so a slow link without the flag gets the wrong tree.

100 workers with 10^7 records of `cdn` shared six cores of a busy machine. Each run had 20 queries of `production-top-1000`, old and new alternated, and every answer was right.

| Links | Old: p50 ms | New: p50 ms | Median bytes, old | Median bytes, new |
|---|--:|--:|--:|--:|
| 100 Mbit/s | 206, 196, 235 | 188, 192, 221 | 2.51 MB | 2.51 MB |
| Unlimited | 100, 256, 220 | 103, 151, 205 | 2.51 to 2.54 MB | 1.78 to 2.3 MB |

Slow links take the same routes as before, so their difference is noise. On unlimited links the noise hides any gain, and the slowest query was slower in all three runs (384, 643 and 615 ms against 296, 522 and 438).
The busiest node moved 534 KB instead of 478. The only evidence of a gain in time is the one run on 1,000 workers, from 444 to 322 ms, which a second run with other changes did not confirm.

### Why the slowest query was slower

We repeated that with a switch in one build: 144 workers with 10^5 records each on four cores of a busy machine, 100 queries of `production-top-1000` per run, three seeds, alternated, and every answer right.

| | Four levels | Two levels |
|---|--:|--:|
| Geometric mean of the latency, query by query | 1 | 1.02, 1.04, 1.01 |
| Slowest query, ms | 1,095, 1,654, 2,006 | 1,301, 1,338, 1,768 |
| Median MB | 2.5, 3.5, 3.1 | 1.9, 2.8, 2.3 |
| Hedges | 82, 137, 85 | 10, 15, 16 |
| The tenth of the queries with the most bytes: mean ms | 913 | 1,020 |
| Of that, outside the rounds | 58 | 137 |

So two levels are as fast, with a quarter fewer bytes and a seventh of the hedges, except where a row's reply is large: the driver then merges them all on one core. **The rule counted the link and forgot the merge**,
which manages about 1 Gbit/s. Replies of over 60 KB now take four levels on any link; large requests need no merge, and still take two. With three further seeds, the slowest query fell from 1,653, 1,402 and 1,701 ms
to 1,027, 1,255 and 1,107. The means (269, 239, 329 against 257, 278, 297) and the p99 (866, 855, 1,293 against 929, 1,105, 1,101) did not separate, so the evidence is weak.

## Blocked links in an exchange

The simulated network reproduced it: 140 workers on 35 machines, an exchange of 12 columns with 12 verifiers each, and two machines that are each cut off from two others. Times are simulated, over 40 seeds.

| | Median | Slowest | Over 9 s |
|---|--:|--:|--:|
| Before | 10.0 s | 101 s | 37 |
| Verifiers share a relay's failure; forwarding | 9.2 s | 22 s | 35 |
| Also the budget by column; forwarding | 4.2 s | 18 s | 8 |
| **The same without forwarding** | **4.2 s** | **18 s** | **8** |

- **The hedge budget** charged a relay for all tasks of its row, although its hedge repeats one column's share of their results. Two or three relays spent it, and the others waited 9 s for the failure detector.
- **A relay that failed** did so once for each waiting verifier, in sequence, with all its timeouts. They now share the outcome.
- Our first guess was that requests for a hedge or a task list were stuck on the blocked links. Forwarding them through a third worker gained at most 2 s, in three seeds, so we removed it. In another layout it saved 5 to 8 s in 8 of 40 seeds.
- Hedging relays below a hedge gained about a second or less in this layout, and was not kept.

That left delays of 0.5 to 6 s per level, which added up, and hedges of verifiers that exhausted the budget. We expected that a node would have to remember the peers that it cannot reach. It does not:
**a child that is late and has answered no ping has not started**, so replacing it repeats no work and needs no budget. Each parent checks that 0.5 s after half of its children have finished, so all levels do it at the same time.
Forwarding came back with it. A relay that cannot fetch its tasks from the column's head answers every ping, and stalls all verifiers, so that the head never has half of its children.

100 workers on 25 machines, 10 columns of 10 verifiers, and again two machines that are each cut off from two others; 40 seeds. This is not the layout of the table above.

| | Median | Over 3.1 s | Slowest |
|---|--:|--:|--:|
| **Links checked once half of the children have finished** | **0.8 s** | **5** | **13 s** |
| Below a hedge, also before that | 0.8 s | 1 | 13 s |

**We first kept the second variant, and it was a regression.** With every ping 3 s late, one ordinary hedge replaced all its children, and those theirs: 811 scans for 400 tasks, in a quarter of the runs of an existing test, which we had run once.
The first variant had a smaller storm too, of 526 scans, when a third of the tasks were slow and all pings late. A parent therefore also pings a child that has finished, and replaces none unless that one answers. The table predates that ping.

What remains is a relay that reaches under half of its leaves, which costs 5 s, or neither copy of a task. It answers its pings, and so is replaced only by the budgeted hedges. With the copies on neighbouring workers, which makes that likely, the first variant took 12 to 40 s in 14 of the 40 seeds.
Failing at once would make every real outage try 27 combinations of relays, verifiers and heads.

## Interactions

None of these changes stores anything. Each only selects the workers that compute a part, or those that are asked for a byte count, and every parent still checks the coverage of every reply.

| With | What happens | Test |
|---|---|---|
| A retry, or a second driver | The callers are then unknown, and all ledgers are collected. A replaced child's late reply is dropped. | `TestLateAndDuplicateRepliesCountOnce` |
| A request that is an hour late | Its parent no longer waits for the reply. A forwarded fetch finds no list, and fails. | `TestALaterEpochCancelsRunningCallsAndRefusesLateOnes` |
| A retraction, the cutoff, a pin, a late record, `ADD COLUMN`, a reused name, a backup or a restore | Not met: the tasks and the operation are the same on every route. A forwarded list is checked against its digest. | |
| A repair | A replacement may reach an incomplete copy, which fails the task, and the first attempt goes on. | `TestEachExtentNeedsOnlyOneOfItsCopies` |
| A crash | A caller that has restarted has lost its ledger, so the full collection follows. A child that dies after a ping is left to the failure detector. | `TestNetworkBytesEqualTheTrafficDespiteFaults`, `TestOneFaultyWorkerAmongSlowTasksIsReplaced` |
| A full disk | Not met. | |
| The memory budget | Replies that would take a quarter of the driver's available memory take four levels. | `TestTreeDepthFollowsTheLinkRateAndTheMemory` |
| Overload | If all pings are late, no child is replaced outside the budget. | `TestLatePingsOfABusyClusterStartFewScans`, `TestLateChildrenOfAnExchangeStayWithinTheBudgetIfAllPingsAreLate` |
