# State of earlier releases: migrate once, or refuse

## Problem

Release 0.3.0 emulated its predecessors in three places: a second evaluator for generated columns (474 lines and 36 call sites), two old parsers with a bisection of column
prefixes for retries (444 lines), and three binder flags for old receipts. The evaluator stored incorrect results for new records forever. Five more silent bugs came from facts that 0.1.0
and 0.2.0 never recorded. Separately, `dedup=content` matched equal *records*, so three bodies that differed only in discarded fields got three 200s and left one row.

No speed was measured for this entry. The line counts are from `wc -l`.

## Content identities

| Option | Result |
|---|---|
| Put the request's digest in both fields of the identity | No catalog change, but a retracted batch of 0.2.0 is known only by its records, and would be stored again |
| **Carry both digests; store only the request's, and match the other only against batches without one** | Chosen. One key per batch instead of two. A commit of version 3 in the log still stores and matches both |

The request's digest is unchanged since 0.3.0, so a retry of that release's batch is a duplicate although this release parses some values differently.
`TestRequestDigestIsStableAcrossReleases` holds digests that 0.3.0 computed.
Equal records of an older batch are a duplicate only if the request can discard no field, and otherwise a 409.

## Retries of batches from before 0.3.0

The upgrade step is to drain the shippers. What remains covers the operator who did not.

| Option | Result |
|---|---|
| Keep the old parsers | Every change of a parser needs another rule set |
| Refuse all `dedup=content` for 7 days | Stops every such shipper to catch one request |
| Answer "duplicate" if the body's rejects are stored | Loses data: those releases committed the rejects first, and a stop between the two commits is the very case of a retry |
| Answer 409 if the body's rejects are stored | The first version. Safe, but it refuses a retry that can be proven |
| **Read the stored rejects, remove those lines, parse the rest with today's parser, and compare digests** | Chosen, with the 409 as the fallback. Only an equal digest makes a duplicate, so the five-minute window of the search decides between duplicate and 409, never between stored and not |

A `dedup=content` retry without rejects whose values changed is stored twice. Nothing identifies it, so it is a documented limit.

## Generated columns

A column of evaluator version 0 gets a new ID and `HasOlderRecords`, so the path of `ADD COLUMN` computes it for old records.

- **Wrong guess: do it in `Migrate`.** Commits that remain in the log carry a digest of the column IDs, so members with different checkpoints would diverge. It runs in the first command of version 4, and after an import.
- **Only the affected columns?** That would keep the indexes of a `split_part` column, but the catalog would need the binder and the list of corrected functions, which is the code to delete. All are migrated, and are slower until the old records expire.
- **Nearly missed:** today's binder refuses some expressions that 0.2.0 accepted, and the planner bound all generated columns for every query. One such column would have failed every query and batch of its table, and no column can be dropped. It now fails only its readers.
- `GMT+02:00` in such an expression equals PostgreSQL's reading, so the column records that it accepts it instead of becoming unreadable.
- Column IDs no longer ascend with their positions. Three places assumed so: the next ID, the worker's row buffer, and the order of tied records.
  The last was missed while every test had its generated columns last. With the real binaries, 10 of 17 statements on a table that begins with one changed their rows.

A check with the released binaries loaded 200,000 records under 0.2.0 into a table whose key column is generated by a lazy regular expression, and 50,000 more under 0.3.0.
The column had 5,813 distinct values under 0.2.0, and the correct 9 after the upgrade. Its top three and a filter equalled a naive count, also after further batches and restarts.

## Old statements

`WidensLiterals`, the shadowed system tables, the inference of a receipt's column count, and the receipts' exemptions for fixed offsets, `substring` and `GROUPING` are deleted. The changelog lists the rewrites.
I first let a column named `user` always win over the function. That differs silently from PostgreSQL, so the refusal stays, and only a request that repeats a receipt reads the column.

## Unrecorded facts

| Fact | Refused when | Rejected alternative |
|---|---|---|
| Which table had a name | The snapshot precedes the last schema change of 0.2.0, and may have had two tables | Refusing in every catalog that ever had two tables: it fails the pinned snapshot of the 0.2.0 fixture, which had one |
| Which rejects are a batch's | The batch and the table of rejects both have extents from before 0.3.0 | Naming the rejects in the retraction: no interface shows their batch ID |
| Whether a request repeats a retracted batch | Equal record count, and times within that batch's extent | A digest of the stored rows is exact, but needs a read of one batch, which no plan can express. A check in the catalog sees only the times of a whole group, so it would refuse live batches |

The last check runs in the worker. A revision in the definition's digest makes a commit with a stale list fail, as with a column check.
It has false positives, mainly corrected resends and tables without a time column. They are loud, and one command ends them.

## Interactions

| With | Result | Test |
|---|---|---|
| A retry | Duplicate or 409, as above | `TestStateOfRelease020IsMigratedOrRefused`, `TestRequestWithTheRecordsOfALegacyBatchIsNotStored` |
| A request that is an hour late | Like a retry. A choice is an ordinary command with a request ID and time | |
| A retraction | Needs `keep-rejects`, and lists the batch for the worker | `TestRetractedBatchWhoseKeyAnEarlierReleaseDeletedIsListedUntilResendsAreAllowed` |
| The expiry cutoff | A listed batch is omitted once its extent is deleted. Expired rejects leave the 409 | |
| A pin or an old snapshot | Reads the corrected generated values; may need `confirm-names` | `TestNameThatRelease020MayHaveMovedNeedsAConfirmation` |
| A late record | Refused only with the record count of a listed batch | `TestStateOfRelease020IsMigratedOrRefused` |
| `ADD COLUMN` | Takes the ID after the highest | `TestGeneratedColumnsOfAnEarlierEvaluatorGetNewIDsOnce` |
| A drop and a reused name | Restorable tables are migrated too. Names are confirmed by name, the other choices by table | the same |
| A repair | Copies files; the old ID's values are never read | |
| A backup and a restore | An old backup is upgraded at the import; a new one keeps its choices | the tests above |
| A crash at any step | The migration and each choice are one command | `TestCommitOfAnEarlierReleaseIsAppliedBeforeGeneratedColumnsMigrate` |
| A full disk | No worker file is rewritten | |
| The memory budget | The rejects that a retry reads are reserved, and limited to the size of a body | |

The history checker and the simulation start from empty clusters of this release, so none of these operations can occur in them.
The fixture in `test/compatibility/testdata/upgrade` was written by 0.2.0.
