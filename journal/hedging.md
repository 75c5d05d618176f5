# Routing, hedging and byte counts

## Where the rounds run

The coordinator's link is a tenth of a worker's, so it sends a plan and a snapshot delta to one of four drivers. A plan's hash picks the driver, so that a repeated query
finds its cached bounds. Time ranges travel in ticks of a second and raw sizes not at all, which leaves about 5 bytes per changed extent.

In the design's model, 1,000 URLs took 297 ms down two 32-way levels (**model result**). Rounds with messages over 6 KB use four levels of about six, along the same rows and columns, so they need no new connections.

## Coverage

Options: send the covered ranges back (bytes grow with the tasks), or an additive digest. A reply carries the record count that the leaf really found, and a 32-bit sum of hashes of (operation, range).
Leaves are never told the expected count. Each parent checks each child, so a worker that answers "empty" costs one retry rather than the query.

A task with two extents can fail on every replica although each extent has a good copy. Splitting on failure inside every parent needed recursion; the root instead repeats the round with the missing extents in tasks of their own.

## When to hedge

A fixed delay cannot serve both a 7 ms round and a 2 s one. A child is late relative to its siblings: 1.5 times the time at which seven eighths had finished, plus 20 ms; a subtree gets 2 times plus 30 ms.

| Condition (shared machine) | Hedges per query | Note |
|---|---|---|
| analyst mix, one at a time | 0.1 | p99 205 ms |
| the same with a driver, an aggregator or a leaf paused | 0.1 to 0.2 | p99 208, 214 and 172 ms |
| burst of 40, fixed slack | 19.1 | children queue behind other queries |
| burst of 40, slack times (2 x the driver's running queries - 1) | 8.4 | kept |

## Wrong guesses

- **A stalled driver was hedged on itself.** With two workers, both suspected, all three attempts went to the paused one and the query timed out. A seeded test found it. Attempts now go to distinct workers, and a driver that stays silent for 5 s is abandoned.
- **A stalled driver was forgiven as fast as a leaf.** Detecting it took 610 ms, and after 250 ms the next query paid again. Pings then started at 50 ms, and the first avoidance of a driver lasts 4 s.
- **The busiest node exceeded the whole network,** because a node's calls to itself counted as served bytes.
- **A driver that answers its pings is healthy.** One that ran 2 ms out of every 40 answered them all, and kept a quarter of the queries. See below.
- **The whole manifest is small enough to send once.** With 60 days stored it has 60,000 extents and took about 250 ms on the coordinator's link. Pings queued behind it, the driver was suspected, and its
  replacement was cold too: one-day queries had a p99 of 264 to 618 ms, and in one run a p50 of 226 ms. A driver now receives only the extents in the windows that it has been asked about, and pings wait for the transfer.

## A slow driver

Hedging the whole query by its latency was rejected without a trial: it cannot tell a slow driver from a heavy scan, so it would double the work of exactly the queries that set the p99.
Instead the coordinator pings a second worker whenever the driver's ping is late, and replaces the driver after three pings that were three times slower. A replaced driver was at first allowed back after 4 s, and each coordinator then paid again; it now drives nothing for a minute.

p99 of the analyst mix with a 20 times slower driver, one run each:

| Setup | No detection | Ping comparison | And a minute's exclusion | Healthy |
|---|--:|--:|--:|--:|
| 100 machines, during ingest | 578, 1,063 ms | 558 ms | not run | 121 to 221 ms |
| One busy machine, 400,000 records per worker | 396 ms | 295 ms | not run | 119 to 142 ms |
| The same machine, quiet | not run | 91 ms | 84 ms | 66 ms |

The only setup in which the exclusion ran there had no miss to remove. At full load and during ingest, with the exclusion and with a suspect's share going to the other
drivers ([admission.md](admission.md)), 300 queries had a p99 of 135 ms with a slow driver and 131 ms without; before both it was 480 ms against 169. The two were not measured apart.

## Sixty days of history

After drivers received only the windows that they read, three alternated runs gave these p50 values in ms, with one day stored and with sixty: mode 10.5 and 12.7, 9.2 and 11.7, 10.5 and 12.2; median 23.5 and 25.8, 19.6 and 23.4, 22.5 and 24.5.
The p99 was at most 31 ms. A profile then showed two passes of the coordinator over 60,000 extents, about 2 ms each: one for the totals and one for the window, with a cache miss per extent.

The coordinator now keeps totals and a time range per block of 256 extents, and reuses a block whose pointers are unchanged. On a busier day, the mode's p50 with one day stored and with sixty
was 16.1 and 20.5 ms before, and 17.6 and 17.7, then 16.9 and 15.1 after. Fusing the two passes would have saved only half. Keeping these fields in the catalog's own array would have copied 2 MB per query during ingest.

## The task list

Each restart of the workers with ingest adds an extent per worker. That explains the 14 ms that the p50 rose by in [separate-machines.md](separate-machines.md), at least in kind: on one machine the mix went from 58 ms
with 2,000 extents to 70 ms with 9,000, and the empty round from 15 to 31 ms. Each segment has a fixed cost on its worker, and the driver had two more in every round. It merge-sorted the parts by worker (3.2 ms), and sent about 13 bytes of each to the
aggregators (an estimated 9 ms of its link).

The sort is now a radix sort, and a part takes about 6 bytes. The two were measured together, with the cheaper stamps of [segment-verification.md](segment-verification.md). p50 in ms, one run each:

| | Before | After |
|---|--:|--:|
| Empty round during ingest, 2,000 extents | 14.6 | 11.1 |
| Median during ingest | 42.9 | 37.3 |
| Mode over 30 days, 30,000 extents | 104 | 80 |
| Median over 30 days (with the radix sort of [percentiles.md](percentiles.md)) | 253 | 137 |

That left the exchange, which sent the whole list to every verifier and a row's list to every relay for each of them. A node now receives a list once per query and a reference afterwards, and
fetches what it lacks. The coverage digest became linear in the ranges, so that a verifier can check a relay from the reference alone. MB of requests and empty replies on 1,000 simulated workers, with 32 x 31 verifiers:

| Days | Exchange before | First exchange | Later ones | First tree round | Later ones |
|--:|--:|--:|--:|--:|--:|
| 1 | 32.8 | 8.1 | 7.1 | 0.07 | 0.06 |
| 30 | 546.7 | 28.7 | 11.7 | 0.46 | 0.20 |
| 60 | 1,078.1 | 49.8 | 16.4 | 0.87 | 0.34 |

Relays fetch from their column's head, along a connection that exists. Fetching from the driver would have given it 1,000 more. Leaves still receive their own ranges in every round.

A driver also read all 60,000 extents twice per query, to apply the delta and to select the window. With a binary search and a time range per block, `BenchmarkViewOfOneDayInSixty` went from
1.9 to 2.3 ms to 0.5 to 1.2 ms, on a shared machine. What remains is copying the pointers.

Not built: starting the rounds before the snapshot is committed. A snapshot is a position in the catalog's log, and during ingest the state at that position differs from any that is known earlier.

## A driver that its own exchange delays

Some near-uniform queries took twice the time and twice the CPU. A build that logged pings showed one missed ping in 40 queries, in the only slow one: an exchange saturates the machine
when the query is 100 ms old and its ping timeout is still short, and a second driver then repeats the sweep. Pings that did arrive took up to 427 ms.

| Option | Outcome |
|---|---|
| Ping another worker after the miss, and wait if that is late too | In the logged case it answered in 50 ms. |
| Report the exchange in the ping's reply | That reply is the one that is late. |
| **A call that returns when the driver starts an exchange, and then 2 s more per ping** | Kept. None of 140 queries on that machine took twice the time. A driver that stalls during an exchange is replaced 2 s later. |

Its test failed in 17 of 192 runs for another reason. A worker that was fetching the directory from the silent driver held a semaphore, which the next driver's requests waited for. That wait now ends after 250 ms.

## A timeout or an outage

A parent cannot tell a silent leaf from a busy one, so a slow query named a healthy shard as unavailable. The coordinator now pings the replicas of the late extents.

- Ending the query after those pings broke a test that had passed only through a retry in the last 100 ms. A failed replica was never asked again while the other was silent; now it is, every second.
- Counting suspects as unreachable was wrong, because they include workers that a hedge merely overtook.
- Probing only the first 32 extents missed real outages ([history-checker.md](history-checker.md), finding 13).

## Slow is not dead

A child without finished siblings was hedged after a fixed 1 to 1.5 s, at each of up to four levels and up to three times. When all 1,000 tasks took 2 s, that started 53,640 scans and took 25 s.
Each hedge shared a core with the task that it was meant to replace, which made more children late.

| Option | Outcome |
|---|---|
| Longer ceilings | Rejected. Some query is always slower, and a dead worker would cost that much more. |
| **No ceiling. Siblings show that a child is slow, and pings that it is dead** | Kept. 1,000 tasks of 2, 10 or 60 s take 1,000 scans on every route, and end within 0.1 s of that time, on the virtual clock. |
| A share of the budget for each parent | Rejected. The narrow tree has about 180 parents of leaves, and one hedge each is 18%. |
| **Ask the driver for each hedge** | Kept. It costs a round trip in the rare case. A worker is charged once, since a paused relay is late for 31 verifiers at once. |
| **A leaf runs a task once for all parents** | Kept. Without it, one hedge at the top of the narrow tree repeats a fifth of all scans. |

The pings of drivers, of copy sources, of replicas during a write and of late workers after a timeout had a timeout each, and the ceilings were a fifth. They are now one detector, whose timeout grows with the round trips
to other peers. It keeps waiting for a late ping, because that answer is the only proof that a peer is merely busy. Only a copy's source still has a deadline from its caller, since the coordinator can send the same entries itself.

The coordinator no longer pings after a timeout. It reached only 64 workers, within 100 ms, which busy ones missed. Each parent already knows which of its children are silent, and reports them at the deadline.

A hedged driver repeats every task, because it is another query to the workers.

## A whole machine, with workers of full size

The rules above were tuned with one faulty process and 10^6 records per worker. On 8 machines with 4 workers of 10^8 `cdn` records each, a paused or killed machine gave
timeouts, and waits of 4 to 6 s. Two things differ. A machine's workers register together, so they are neighbours in one row of the grid. And the other copy is not cached:
its first scans read 100 to 300 MB each.

| Cause | Change | Virtual clock, 50 ms tasks: before; after |
|---|---|---|
| The three candidates for an aggregator were neighbours, and all on the failed machine | The second is half a row away, and the third is the parent itself | the round failed; under 1 s |
| The failed aggregator's neighbours were leaves below a hedge, where nothing was hedged | Leaves are hedged there. A task that two parents hedge is still scanned once | not timed apart from the row above |
| A small cluster's budget of 3 tasks did not cover one machine | At least 16 tasks | 6.0 s; under 1 s |
| Workers that were merely late spent the budget, and a silent one then waited for the failure timeout | A budget for each cause | 6.7 s; under 3 s |
| The overloaded partner became a suspect. With both copies avoided, the task went to the first, which was down | A worker that is down ranks last | no hedge, and no delay |

Two more changes rest on reasoning, not on a measurement. One delay no longer makes later queries avoid a worker, since among 1,000 workers some are always late and their
other copies are cold. And a copy that a repair is still fetching does not make its worker a suspect.

My first version hedged every leaf below a hedge. That sent the avoided aggregator's task back to it, both attempts then ended together, and innocent workers became suspects.
The existing tests caught it. My first choice of candidates, a third of a row apart, failed when every fourth worker was paused; no choice of other workers is safe, so the last is the parent.

On the machines, runs of 35 to 40 s with the same queries gave these p50 and maxima in ms. The second column has newer scans too, and lacks the separate budgets, whose absence caused one wait of 7.4 s in it.

| Fault | Before | After |
|---|---|---|
| None | 66; 4,262 | 69; 1,863 |
| Paused | 138; a timeout at 15 s | 140; 8,929 |
| Killed | 117; a timeout | 113; a timeout, of a flat selection over 9 hours on the cold copy |
| 20 times slower | 306; 5,063 | 330; 2,345 |

A slow machine is not solved there: it holds four of a row's six leaves, so they are not late against their siblings.

The test of a crashed relay then exceeded its limit of 247 scans in 11 of 150 runs. A leaf or a relay did its shared work under the context of the first parent that asked, so when that parent died or was
canceled, the next one started the work again. The earlier commit had the same fault (255 scans in 4 of 60 runs), and the new candidates made it more frequent. The work now ends with its last parent: 242 scans in 120 of 120 runs.
