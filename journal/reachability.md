# Reachability: a lost zone, partitions and failed appends

## The problem

With one of three zones paused, the leader included, every query stalled until the catalog marked the zone down: `bench/targets.sh F1` gave a maximum of 20 s on 150 workers and 25 s on 999.
A query may hedge a tenth of its tasks, and a third were silent. The rest waited for the 5 s failure timeout, once per level of the tree, and the collection of byte counts then waited for the same workers.

Separately, the error of a partition and a writer's choice of partners had grown one special case per bug report: five kinds of probes in `dispatch` and three in `replication`.
Each started new pings and threw them away at its timeout, so none could know more than it had time to wait for. Four known issues followed from that.

## Options

| Option | Outcome |
|---|---|
| Mark the zone down sooner | Rejected. It needs a leader, which the zone may take along, and an overloaded cluster would start repairs. |
| One table on the leader, filled by heartbeats and kept per observing zone | Not built. Heartbeats are 2 s apart at 1,000 workers and the table dies with the leader, so it would be empty during the 3 s that matter. Drivers and writers would need their own as well. A row per zone also cannot show one isolated driver, or one worker that bridges a partition, which tests require. |
| A larger budget for hedges of silent workers | Rejected. Each level still needs 0.9 s to find its own silent children, and overload would use the budget too. |
| **One type of table, on every node, which others read on demand** | Kept. |

The table has one probe in flight per peer, which outlives its caller. That one property does most of the work: the age of a silence is a recorded fact, a second caller gets it without waiting,
and a late answer is remembered as a slow link.

- **Zones.** Six silent workers among eight of one zone, while another zone answers, make the whole zone down for routing. Coordinators check all the time, because the election hides that check's 0.5 to 0.75 s. Drivers check during slow rounds, and repeat the round.
- **Surveys.** The coordinator reads a driver's table. On a miss that it does not share, it asks all workers about that one replica set. A table of misses, indexed by replica set, gives both the drivers to avoid and the outage.
- **Writers.** The probe is a trial write: 10 KB, and a synced file among the extents. The worker also refuses it while the failed append still runs. A failed worker is avoided until it passes, not for 30 s.

## Measurements

One machine of 32 cores, shared with other work; 20,000 `cdn` records per worker, the production mix at 4 queries/s, one batch per worker every 5 s. All answers were checked.

| Workers | Code | Load average | Healthy p99 | Slowest query | p99 from 3 s on | Slowest write of a healthy worker |
|--:|---|---|--:|--:|--:|--:|
| 150 | before | 11, 63, 135 | 219 | 19,866, 19,470, 17,062 | 19,866, 19,147, 15,280 | 1,664, 1,376, 1,309 |
| 150 | after | 17, 115, 80 | not run, 823, 365 | 1,239, 844, 1,109 | 212, 481, 585 | 1,663, 1,711, 1,719 |
| 999 | before | 147 | 755 | 25,433 | 25,136 | 1,327 |
| 999 | after | 118 | 804 | 1,353 | 1,338 | 1,948 |
| 999 | after, while other work saturated the machine | 230, 288 | 6,421, 4,365 | 2,359, 6,289 | 2,041, 6,289 | 2,224, 2,345 |

Times are in ms. No query failed in any run. The table alone makes this gain; the later changes of this page and of [readers.md](readers.md) are in all runs but the first of each size.
Writes take 0.4 s longer than before with three zones, because the writer now waits for its trial writes. With two zones that wait replaces two more timeouts: 1.7 s instead of 3 to 4 s, on the virtual clock.

The code did not shrink as much as hoped: about 1,500 lines were deleted, and 1,400 added, of which 200 are the new routing around zones. The surveys still have to find a worker that bridges a partition.

## What failed, and wrong guesses

- **Only the first miss must be 2.5 s old.** Requiring that of both sides of a partition would not fit a timeout of 3 s, since a survey finds them one after the other.
- **The coordinator's own pings had a fixed 250 ms.** At a round trip of 300 ms it then confirmed every miss as a dead pair, and never looked for the other side.
- **A driver that had found a zone silent forgot it.** If the coordinator still reached that zone, each query paid 1.5 s, most of it for collecting byte counts. The driver now checks again before its first round.
- **All of the sample had to be silent.** One surviving worker in it then left the whole zone to hedges, which a test found by accident.
- **The zone pings counted as query traffic.** The history checker then found that a canceled query never stops sending. They have a method of their own now.
- **A trial write predicts every append.** It does not if only log files hang. A zone in which an append times out on a worker that had passed therefore counts as failed while that append hangs, and two such zones stand for all.
  Without the second rule, a writer among four such zones needed 40 s for one batch.
- **The first seconds of a partition are undecidable.** A link that has delivered nothing for 1.5 s may be slow or cut. That much of the known issue remains; later queries get `shard_unavailable` with any timeout.

## Interactions

The table orders candidates and selects an error. No answer, commit or deletion reads it, so a retry, a late request, a retraction, the cutoff, a pin, a late record, `ADD COLUMN`, a reused name, and a backup or restore do not meet it.

| With | What happens | Test |
|---|---|---|
| A round that is repeated | Its first try is canceled, and none of its results is used. | `TestExchangeLeavesAZoneThatStopsWhileItRuns`, the nemesis's `pause-zone` and `isolate-zone` |
| A wrong verdict on a zone | Its workers rank last, and still serve the extents that have no other copy. | `TestZoneThatOnlyTheCoordinatorMissesStillServesItsLastCopies` |
| Overload | All zones are late, so none is silent. | `TestOverloadOfAllZonesRepeatsFewScans` |
| A cut in one direction | It costs as much as one in both: about 1 s for a zone. If the coordinator still reaches a cut zone that holds the driver, the first query takes 1.8 s; see [below](#a-zone-that-only-the-coordinator-reaches). | `TestOneWayPartitionCostsNoMoreThanATwoWayOne` |
| A repair or a move | Misses belong to replica sets, and a waiting query refreshes those before each try. | `TestRetryFollowsMovedCopiesAndStillReadsExpiredExtents` |
| A crash | The table is in memory. A trial write's file is temporary, and is removed at the next start. | the store's recovery tests |
| A full disk | The trial write is refused as an append is. | `TestWritesResumeWithinThreeSecondsOfAnyOneFailure` |
| The memory budget | One entry and at most one goroutine per peer, which are not counted. | |

## A zone that only the coordinator reaches

With the driver inside such a zone, the first query took 8.1 s on the virtual clock, and 3.3 s if only the driver was cut off. There were two causes.

- **The sample of five workers was spread over the IDs**, and with interleaved zones all five could lie in the driver's own. It is now spread over the zones.
- **A miss counted only after 2.5 s**, so that a slow link is no outage. But to prefer another driver is no error. If the driver finds most of the sample silent, the survey's misses now order the drivers at once.

The first check also moved from 1 s to 0.5 s. The cases now take 1.8 and 1.5 s. Dropping the 2.5 s for every miss gave the same times, but was rejected without a trial: one late pair of pings in a saturating exchange would start a second sweep.
A query with under 3.5 s left skips the sample, and so still waits.

## Distant zones

The grid was laid out by ID, so with interleaved zones every level of a tree crossed between them. Each zone now has its own rows. With 120 workers in three shuffled zones, 80 ms apart, on the virtual clock:

| Route | By ID | By zone |
|---|--:|--:|
| Wide tree | 167 ms | under 120 ms, one round trip |
| Narrow tree | 333 ms | under 120 ms, one round trip |
| First exchange of a query | 375 ms | under 280 ms |

With two zones, the near rows then made the far ones look late, and each round started a hedge. Comparing siblings only within a zone would leave a small zone without siblings,
so the driver measures the round trip to each zone instead, at most every 30 s, and adds the longest to its slack.
