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

The exclusion's gain is therefore not established: the only setup in which it ran had no miss to remove.

## Sixty days of history

After drivers received only the windows that they read, three alternated runs gave these p50 values in ms, with one day stored and with sixty: mode 10.5 and 12.7, 9.2 and 11.7, 10.5 and 12.2; median 23.5 and 25.8, 19.6 and 23.4, 22.5 and 24.5.
The p99 was at most 31 ms. The remaining 2 ms are probably the coordinator's passes over 60,000 extents; that was not profiled.

## Bursts

Five bursts of 40 on one machine during ingest took 2.9 s at the median and 3.4 s at most, against a goal of 3 s; one burst without ingest took 1.5 s, and on 100 machines bursts took 1.0 s. Admitting fewer than 8 queries per coordinator is untried.
