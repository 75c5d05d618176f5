# An exact cutoff, and a day to undo

## Problem

Retention removed whole extents, at once and for good. `retention 60s`, typed for `60d`, deleted a table in 12 s. An extent that was half
expired stayed whole, so an answer covered no stated period, and one record dated 2099 kept its extent visible for ever.

## Where a snapshot's cutoff lives

Only the last option was built; the figures are arithmetic.

| Option | Cost |
|---|---|
| Store each table's cutoff in each snapshot | Grows with tables x queries |
| A command that advances the cutoff, with a history | 43,200 records a day per table at one per 2 s; coarser steps expire late |
| **A function of the snapshot's time, in periods** | One period per change of the retention, loss or return of the clocks' majority, or outage |

With the function, an expired extent needs no state of its own: the view leaves it out, and an undo is a new period with a lower cutoff.
The old removal of extents became the purge, with its handling of pins and running queries unchanged.

`retained_since` appears only once a record is before the cutoff, or a new table with 60 days of retention would refuse a query of 90 days.
That must not change for an old snapshot, so each period keeps the oldest time that the table has held.

## Records that the cutoff kept out

"Once a record is before the cutoff" first meant a stored record. A backfill into a table that already had a retention stored only the retained part of a month,
so nothing was before the cutoff, and the month was billed in part (19,000 of 30,000) until the oldest stored record expired.

| Option | Why not |
|---|---|
| Always report the cutoff | A new table would refuse every query by month, although it lacks nothing |
| Record it in the commit that the catalog rejects | Most refusals come from a check without a command, and loaders refuse in their own parser |
| Read it from the messages in `TABLE_rejects` | Infers a fact from a text, and misses refusals without quarantine |
| A field of a load's range | A failed file is listed by several different commits, some of them conditional, and HTTP batches have no load |
| Whoever refuses or quarantines reports the record's time, which lowers the period's oldest time | Built first. One `INSERT` of the year 0207 made a complete table refuse every report by day for good, and a longer retention answered 19,000 again |
| Record only quarantined records | A month of which 11 daily batches got 410 would be billed in part |
| A set of missing ranges in the planner | Its rules follow one bound. Periods wholly before the newest missing record are rare, and failing them is safe |
| A narrower rule for refusals: only a lower bound before both the record and the cutoff fails | Built second. `GROUP BY` month, `FILTER`, `to_char` and `extract` billed 17,000 of 28,000, and a parser reports only the first refused record |
| `--accept-rejects` also clears the times | Accepting one malformed line made a month with 11 refused batches billable, and could clear a time that a loader had just reported |
| **The same report, kept as the newest missing time of each load, and the cutoff for refusals** | The times are independent of the retention, and can end |

The table is complete only after its newest missing time, by the one rule that also covers expired records. That ends with the retraction or replacement of a quarantined record's load, or with `loads --accept-expired TIME`.
The error names `TIME`, so an acceptance covers no later report. A refusal or a batch without a load has no replacement, so only the operator can say that its records were sent again.
One mistyped year therefore fails a young table's reports by day until that command has run. A false refusal with a remedy is preferred to a partial bill.
A sender that keeps being refused costs about one catalog command a second, because the cutoff advances by seconds.

The times are keys of the store, since a table can have many loads. Each change applies from the next snapshot, so receipts keep their answers. A query of a table with a retention pays one seek.

Earlier releases did not record why a record was quarantined, and only workers can read the messages of rejects. The upgrade therefore takes the cutoff at the commit as the bound for every reject, and the highest cutoff so far for those that are no longer stored.
That also refuses early periods of a young table whose rejects were only malformed, until they are accepted. The alternative is a wrong bill.

## NULL times

| Option | Why not |
|---|---|
| Filter with `ts >= cutoff` alone | Hides an acknowledged record at once |
| Refuse them in a table with a retention | Stops loads that work today, and leaves open what happens to stored ones |
| **They expire with their extent, as before** | A query without a window filters with `ts >= cutoff OR ts IS NULL` |

An expired extent takes no further commit, since a batch of NULL times would be hidden in it from the start.

## A record of the far future

The cutoff removes its neighbors from answers. For the disk and for pruning, the writer sends a batch with such a record to an extent of its own
kind, so the day's extent keeps its true bounds. The other records of that one batch stay on disk. Removing those needs a rewrite of committed batches, and
(extent, sequence) names the same content for ever: snapshots, retraction and repair rest on that. Refusing the batch would stop a log for one bad line.
