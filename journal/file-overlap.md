# Comparing a file with stored loads

## The problem

Release 0.3.0 decided from samples and thresholds whether two files share records. Each threshold traded a silent double count against a false gap: a masked copy counted 5,000 of 5,000 records twice,
and a trimmed log its last 100. The replacement is an exact comparison. It needed four things from the engine: the time range of each load, a hash per line, a read of given loads, and an order between concurrent loads.

Comparing stored rows alone does not work. A table usually lacks the client's address, so two machines with 1,200 requests a second nearly always have an equal row. The comparison needs the discarded fields, hence the hash.

## Decisions

The options without a number were rejected by reasoning, and not built.

**Where the hashes are.**

| Option | Result |
|---|---|
| In the catalog | 8 bytes per line through Raft, and on a coordinator's link |
| A linked table, as for rejects | A second batch and commit per range, a copy of the time column, and a retention that must follow the table's. It would appear in the list of tables |
| A file per batch | A new path for replication, repair, backup and expiry |
| A column that no table lists (chosen) | All of those paths already carry it. A segment's dictionary is a sorted list of the hashes, so the lookup exists too |

Validation, `raw_bytes`, the choice of a segment's layout and the choice of a summary's measures each needed one condition. I first also skipped the column's index writers, and undid that:
one of them sets counts in the column's header, and without a profile they write almost nothing. When sealed days become sorted projections, the column stays with the rows and joins no projection.

A combined log of 4 million lines and 659 MB, two workers, three alternating runs, at a load average of about 22 on 32 cores:

| | Without hashes | With hashes |
|---|--:|--:|
| Bytes per record and copy | 3.79, 3.76, 3.76 | 13.04, 13.15, 13.08 |
| `ingest`, seconds | 2.07, 1.53, 2.09 | 1.76, 2.11, 1.99 |
| CPU seconds of the loader | 9.1, 7.6, 8.8 | 9.4, 10.4, 9.1 |
| CPU seconds of the workers, with merges | 4.6, 4.5, 4.9 | 6.1, 6.6, 6.0 |

This synthetic log compresses unusually well. Beside the 21 bytes of `cdn`, the hashes add 44%. A sorted dictionary and a code per row cannot go below 8 bytes together; only a shorter hash would.

**Which way the hashes travel.** Reading the other loads' hashes is quadratic in rows: 100 files of 100,000 lines would export 495 million. The file's hashes go to the workers instead, as the `IN` list of an ordinary
count. It streams, so the loader holds 16,384 hashes per query whatever the file's size. A match is attributed to its load by bisection. I expected these lookups to dominate, and planned a merge of the list with the dictionary.
They took 0.10 to 0.27 s per file, whatever the number of earlier files up to 30, so the filter is unchanged.

**How a loader reads given loads.** A field of the export, not of the query: an export stores no receipt, any worker serves it, and that worker can add the hashes to the plan after the coordinator has bound it.
The catalog marks all other batches as retracted in the manifest, so no operator knows about loads. The first version also showed records that were purged but not yet deleted, and to any reader. It now applies the final cutoff, and needs the role write.

**Equal rows.** Counts were meant to rule out independent files. My first benchmark had equal counts for one pair in seven, and each such pair exported all rows, at 0.5 s. Generated logs have equal counts for all pairs.
The same query now also returns the sum of each integer column, and the comparison of the interior stands in for that of the whole file. 100 files of 100,000 lines from the same ten minutes:

| Version | Files with equal counts | Seconds | Load average |
|---|---|--:|--:|
| Counts only | one pair in seven | 289 in comparisons | up to 68 |
| Counts only, through `ingest` | all | stopped after 52 files in 520 | 30 |
| With sums | all | 38 in comparisons | 35 to 45 |
| With sums, through `ingest` | all | 78 | up to 86 |
| The interior stands in for the whole file too (chosen), through `ingest` | all | 49.8, 55.0, 45.4 | 28 to 46 |
| Release 0.3.0, alternating with those runs | all | 7.3, 7.5, 7.3 | 28 to 46 |

The exact comparison thus makes this case seven times slower. What remained was one query per pair of files, and the workers' 254 CPU seconds, which I did not profile.
Sixteen queries at once instead of four took 44 s against 50 in one run each, so I kept four. The next section removes the query per pair.
Caching totals would help only files with exactly equal ranges. Files that have equal counts and no integer column that differs still compare their rows pairwise.

**Many files of one period.** The query per pair made an ordinary command quadratic: 100 files of 2,000 lines sent 5,049 exports. The profiles of a worker and the coordinator had no hot spot, only the overhead of those requests.
The other calls were already constant per file: 7 listings of loads, and no file opened for another log's load.

| Option | Result |
|---|---|
| One query that groups the totals by load | A row does not name its load, and each load has its own range. It needs a new operator, and still scans all rows for each file |
| Totals stored with each load | The compared range depends on both files |
| The totals of all loads together | They say nothing about one load |
| All rows of one second, matched by the loader | The result grows with the number of loads, and a quiet log's second has only popular rows |
| Witnesses: rows of the file that no load has (chosen) | 199 exports for the same files, and 1,999 for 1,000. No format or server changes |

A witness is useful only if it is rare. The rows with the lowest distinct hashes of their integers are a uniform choice among values, not among rows, and most values are rare.
The bounds of all common ranges cut the file into slices, and each load takes the witnesses of its largest slice, so files with different first and last times share one query.
The slices also replace a pass over the file's rows for each load. A grown file often has no new row inside the common range, so it reads candidates from its stored prefix.

The manual has the conditions under which the verdict is kept. `TestWitnessesKeepTheVerdictOfEachPair` compares it with a naive rule 4. The tests failed for each of four mutations:
a NULL that does not match, an earlier release's load that is ruled out, and a witness outside the range, from the file or from its prefix.
Witnesses are read through the same scope and snapshot as the totals and store nothing, so the table of interactions is unchanged.

I expected that to be all, and it was not. The comparison and the upload run under the claim, so any constant cost per file is serial. With witnesses alone, 100 files of 100,000 lines took 40 s at a load average of 119:
21.5 s in the lookup of line hashes, 3.4 s in rule 4, 8 s in uploads, and 7 s in which no waiter had polled yet. The lookup's time is mostly the CBOR encoding of 65,536 intervals on one core, at each hop.
Queries now have 16,384 hashes and run eight at once, and a release wakes a waiter of the same process. I measured those two changes only together.

Four workers, alternating runs, seconds, at a load average of 8 to 20:

| Files | Before | Now | Release 0.3.0 |
|---|--:|--:|--:|
| 100 of 100,000 lines | 38.6 | 18.6, 17.1, 15.6 | 7.0, 7.0, 7.1 |
| 100 of 2,000 lines | 16.6 at a load of 36 | 6.0 | 2.8 |
| The same, each by its own command | | 6.4 | 5.7 |
| 200 of 2,000 lines | | 12.7, 12.4, 14.2 | 5.4, 6.2, 5.4 |
| 200, with milliseconds and different first and last times | | 12.8 | 5.7 |
| 200 CloudFront chunks with request IDs | 11.9 at a load of 28 | 11.4 | 5.5 |
| 1,000 of 2,000 lines | | 81 at a load of 46 | 29 |

The goal of twice the time of 0.3.0 is missed, at 2.2 to 2.7 times. That release stores four files at once, which claims forbid. A compact encoding of the hashes in a plan is the next step.
A small term per pair also remains, because the catalog decodes each intersecting load's record for the listing and for each query. The listing alone took 25 s of the 91 s of another run of 1,000 files.

**Claims.**

| Option | Result |
|---|---|
| The commit lists the loads that were compared | Two large files would each be refused halfway, and leave two incomplete loads |
| One lock per source | A follower would wait for every manual load, also of last year |
| A claim on a time range (chosen) | Only loads that could share a record wait |

A claim's ID is the revision that granted it. With an ID from the client, a late copy of the request could revive a revoked claim, whose holder would then commit on a stale comparison.
Claims of one load do not block each other, so a restart does not wait for its dead predecessor. A batch that arrives early is invisible to comparisons, so its claim is checked when it is revealed, not when it arrives.
A batch without a claim is refused by sealing its extent, so a follower claims for each new load, and relies on a refusal only after that.

**Lineages.** A list of the loads that a load is proven distinct from grows with each rotation if the ranges keep intersecting, as they do after one record from the future or without a time column. One shared name does not.

**Loads of earlier releases.** An unbounded range until measured would make each upgraded follower query all of its old loads. The range of a load's extents is known without a query, and excludes nearly all of them.
A migration cannot compute it, because members migrate at different revisions and would disagree. The table's first claims do, which also covers a restored backup.

**Old values.** Release 0.4.0 stores canonical hosts and 0 for a size of `-`. No load records which column has its hosts, so rows are compared with every text as a canonical host, and NULL as 0. A false match is only a refusal.
For other changed values, an old load's file is parsed again if it is readable.

## Interactions

| With | Result | Test |
|---|---|---|
| A retry | A duplicate is recognized before its claim is checked | `TestLoadsAreFoundByTheirProvenanceAndReadAlone` |
| A request that is an hour late | Its claim has ended, so it is refused. A late request for a claim gets a new one, which expires | `TestRevokedClaimFailsItsCommitsAndItsRenewal` |
| A retraction | The hashes go with the batch. A comparison that meets a retracted load starts again | `TestGuard` |
| A replacement | Its hidden records conflict with other files, but not with the replaced load or another attempt | `TestGuard` |
| The expiry cutoff | Restorable records still conflict, and purged ones do not | `TestGuard` |
| A pin or an old snapshot | No statement sees the hashes, and `raw_bytes` omits them, so receipts are unchanged | `TestGuard` |
| A late or future record | Ranges are not capped. A follower then claims and compares for as long as it intersects that load | `TestGuard` |
| `ADD COLUMN` | Rows are compared on the columns that both fill. Records from before a first time column have no time | `TestFileConflictsExactlyByTheRules`, with empty columns |
| A drop and a reused name | Claims and the index belong to the table's ID | `TestClaimsAreNotBackedUpAndEndWithTheirTable` |
| A repair, a backup and a restore | The hashes survive. Claims do not | `TestHashesSurviveARepairAndARestore` |
| A crash at any step | The claim is revoked after 6 s, or ignored by a restart of the same load | `TestConcurrentLoadsStoreNoRequestTwice`, the simulation, the history checker |
| A full disk | A temporary file that cannot be written fails the comparison | `TestSpoolThatCannotWriteFailsTheComparison` |
| The memory budget | The loader's peak was 0.44 to 0.50 GB for each kind of comparison of 659 MB, and 0.45 GB without one. A file of 10 GB was not run, but the join of two lists of 60 million hashes took 55 MB and 10 s | |

`TestNoInterleavingStoresARequestTwice` draws orders of claims, commits, revocations and retractions. It failed for three of four safeguards that I removed. With longer steps of time it also detects a missing revocation, in two of three runs.
With `mutations/revoked-claim.patch`, 10 of 40 simulated schedules store a record twice. Without it, 150 schedules had no violation.

With the binaries of 0.1.0, 0.2.0 and 0.3.0, I loaded logs with hosts such as `Www.Example.COM:443` and sizes of `-`, and upgraded. For each, a grown file continued its load, and an independent one was stored.
An extract, a masked copy, and one line of a deleted file were refused.

## Cost of a comparison

On a shared 32-core Xeon, with two workers and a combined log of 4 million lines (659 MB), `shardstat ingest` takes:

| File | Seconds |
|---|--:|
| No load intersects it | 1.8 to 2.3; 1.5 to 2.1 without hashes |
| Another machine's, beside a load with hashes | 6.9 |
| Another machine's, beside a followed load whose file is read again | 5.0 |
| Refused for one equal row of an unreadable load | 10 |
| Refused as a masked copy | 17 |

The loader's memory is 0.4 to 0.5 GB in each case. The hashes take 9.3 bytes per record and copy, and a third more CPU time on the workers.

Files of one source and period are compared and stored one after the other. Each takes one query per 16,384 lines and 2,000 loads, and usually one for its witnesses, unless it has request IDs.
With four workers, the logs of the same ten minutes take:

| Files | Lines in each | Seconds |
|--:|--:|--:|
| 100 | 100,000 | 16 to 19 |
| 100 | 2,000 | 6 |
| 200 | 2,000 | 12 to 14 |
| 1,000 | 2,000 | 81 |

`go test ./internal/ingest/overlap -run '^$' -bench Period` times such comparisons. Files of different sources are not compared at all.

A file still costs a query or a reread for each load in these cases:

- The load is followed, or from a release before 0.4.0.
- The loads follow each other in time, as the chunks of a day do, and the file spans them all.
- The other loads have the time and the integers of every witness, as in a table without a size.
