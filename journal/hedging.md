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
- **A stalled driver was forgiven as fast as a leaf.** Detecting it took 610 ms, and after 250 ms the next query paid again. Pings now start at 50 ms, and the first avoidance of a driver lasts 4 s.
- **The busiest node exceeded the whole network,** because a node's calls to itself counted as served bytes.
