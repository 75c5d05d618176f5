# Derived data and misleading defaults

Six defaults gave a wrong figure or kept data that the operator had removed. None needed an unusual option.

## Rejects and receipts outlived their table

An expired line goes whole to `TABLE_rejects`, whose retention was unlimited. A receipt keeps the first 1 KiB of its answer for 400 days, also after `purge --dropped`.

### Retention of rejects

| Option | Why not |
|---|---|
| Copy the retention when the table of rejects is created | Operators usually set the retention after the first load |
| Resolve the owner's retention at each read | The cutoff history is per table, and replay of a snapshot depends on it |
| **A flag `FollowsRetention`, and propagation in the command that changes the owner** | Chosen. Each change starts a cutoff period, as a direct change does |

The flag is set only by a `CREATE TABLE` of catalog version 4, so existing tables keep their retention and old log entries replay unchanged.
When a table is dropped and created again with an unlimited retention, its rejects become unlimited too. The alternative expires the new table's evidence without anyone having asked for that.

Tests with the real binaries found two ways in which the first version expired another table's records:

- A user's own `cdn_rejects (rejected_at, client)` followed the retention of `cdn`, because only the suffix and the first column were tested. A table now follows only if it can receive rejects, by the test that the parser applies.
- After a drop or an `undrop --as`, the next table with the name expired and purged its predecessor's rejects. The table of rejects now records its owners, and takes the longest retention of those that are not purged. That can keep rejects too long, but a cutoff per owner would need a column that old rejects lack.

### Purge of rejects

Dropping `TABLE_rejects` with its table would be simplest, but the table belongs to a name: it may already hold the rejects of a successor.
Each batch of rejects has named its table ID since 0.3.0, so the purge selects by that. A drop now seals the extents of the rejects, so that an extent has one owner and its files can be deleted.
An extent that is shared anyway (the drop preceded 0.4.0, or a user wrote to the table) only gets a retraction. Rejects of 0.2.0 name no table. Attributing them by commit time would be an inference, so they stay.

The purge reads the batch history of the tables that ever had the name of the rejects, within one command. That is one chunk per 512 batches. It was not measured on a table with billions of batches of rejects.

### Rows in receipts

| Option | Why not |
|---|---|
| Hide the rows at read time | They stay in the catalog and in later backups |
| Rewrite the receipts in the purge command | 400 days are 3 million receipts, and one command must not stall the log |
| Let the sweep do it | Its speed follows the write rate, so an idle cluster would never finish |
| Replace each receipt from the coordinator | A receipt with long SQL exceeds one command |
| **Record an obligation, search outside the log, and remove the field by command** | Chosen |

The purge searches once before it returns. A query that was running can store its receipt afterwards, so the leader searches again when the purged extents are deleted, which waits for running queries.
That second search is also what finishes the job after a crash or an unpin, so there is no cursor to store. New receipts record the table ID. Older ones are matched by the table that had the name in their SQL in their snapshot. Comparing with every name of the purged table, as the first version did, also erased the receipts of a table whose name it took over later.

A first design erased only tables that the command itself purged. An operator who waits a day and then runs `purge --dropped` would have got `not_found`, with the rows still there.

The first search also removed nothing at first: its command took the request ID of the purge from the context, and was dropped as a repetition.

| Meets | Result | Test |
|---|---|---|
| A retry | The request ID returns the first result, and the search is idempotent. A second purge is `not_found` | daemon |
| A request that is an hour late | Refused, like every command with a request time | existing |
| A retraction | Retracted rejects do not make an extent shared | by reading |
| The cutoff | `purge` of a table also purges the expired records of the rejects that follow it | by reading |
| A pin, an old snapshot | A pin keeps the extents and all receipt rows until the unpin. An unpinned old snapshot of the rejects is `expired` | daemon |
| A late record | A late batch of rejects stays hidden, because its table's commit is refused | existing |
| `ADD COLUMN` | No effect | |
| A drop and a reused name | The successor's rejects and receipts stay | daemon, state |
| A backup and a restore | The obligation is a catalog record, and is restored. Earlier backups keep the data | by reading |
| A crash | The leader's search finishes the job | state |
| A repair, a full disk, the memory budget | No effect. A search reads 500 receipts at a time | state |

## The manual's bill

The 95th percentile for all customers ran over the intervals with traffic. A join with a series of all intervals would be 45 million rows for 5,000 customers, so the example takes the row at a fixed rank from the top, and 0 if there is none.
A test runs the manual's text against a sort of all 8,928 intervals, for customers with 446, 447 and 448 busy ones.

## The console

- Above 400 intervals, bars overlapped, so the neighbors of a gap painted over it. Drawing each interval thinner than a pixel only turns a gap into a faint line. Adjacent intervals now share a bar of at least 3 pixels, solid up to their minimum and light up to their maximum. An average would hide the dip again.
- At 390 pixels the column of bars lay mostly outside the scrolled table, so the visible parts were equally long. It is now sticky. The scale covers all pages.
- An earlier fix reset the time zone when a linked statement was edited, so that a link could not lend its zone to an unrelated query. That changed "that day" after one keystroke, which is worse: the zone is visible in the form, and a silent change is not. `TestTimeZoneOfALinkStaysAfterAnEdit` replaces the test of the earlier rule.

## Outside systems

- `statfs` counts blocks in `Frsize` units on Linux.
- Uploads send `Content-MD5`. Trailing CRC headers would avoid the second read of a file, but not every S3 server accepts them. The test uses a mock and SeaweedFS; no bucket with Object Lock was available.
- A certificate is capped at its authority's expiry instead of being refused, so that a renewal in the authority's last two years still works.
