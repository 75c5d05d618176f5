# Extent tokens

## Problem

`(extent, sequence)` named a batch only within one history. Release 0.1.0 counted extents from 1 in every cluster, and a restore brings another
cluster's IDs into a directory that has had its own. A copy did not record which history it belonged to, so release 0.3.0 inferred it: from two kinds of
marker file, an import ID in every request, and comparisons of record counts and time bounds, with three name formats for the files that it set aside.
That took about 1,300 lines, and four silent wrong answers remained. Each needed only equal counts and times, which batches of a fixed size provide.

## The rule

The catalog has a token for each extent, each copy records one, and every operation on a copy names the one that it expects. A mismatch is a missing copy.
All readers go through `Store.findCopy`, so there is one comparison. The repair that follows quarantines the files, and reinstates them if their catalog returns.

## What a token is

Sizes are for 35 days on 1,000 workers, which is 35,000 extents. The first row is calculated; the others are from `TestViewEncodesATokenOncePerRunOfExtents`
and `TestListEncodesEachTokenOnce`.

| Option | A driver's whole view, on the coordinator's link | The task list of one round, 214,866 bytes without tokens |
|---|---|---|
| 128 random bits per extent | +560 KB, and 16 bytes per new extent | +560 KB |
| 64 random bits per coordinator process, one leader | +11 bytes, calculated | +9 bytes |
| The same, with a new leader every day | +558 bytes | +35,280 bytes |

A query on a cached view pays nothing for tokens, because only new or moved extents carry one. A leaf's request grows by 9 bytes per distinct token.
A token need not be unique, only `(ID, token)`, so I chose the shared one. 64 bits suffice, because a collision matters only between histories that share directories.
A rollback of the catalog needs a new coordinator process, which draws a new token, so no header field is needed.

Checking tokens through the coverage digest would have kept them out of a leaf's request. I did not build it: aggregators regroup parts and so need the tokens anyway,
and a leaf would report a token that it read apart from the batches. A result cache can use `BatchRange`, which has the token, as its key.

## Where a copy records it

| Option | Why not |
|---|---|
| In each file's header | A copy of 0.1.0, or one that a restore reuses, gets its token later, which would rewrite every file. A backup's files could not be used as they are |
| A directory per extent and token | `vfs` has no removal or rename of directories, and each new extent would cost a second directory sync |
| A sibling directory of tokens | Replacing only `extents/` would leave the tokens in place, and give a wrong answer. No order of syncs helps against that |
| An empty file `<extent>-<token>.token` beside the data | Built first. One rename changed it. But operators' scripts take everything in `extents/` for data, the loss of an empty file made a whole copy unusable, and data files that were replaced without it passed for its history |
| **In each file's name** | Chosen. A file cannot be parted from its token, and a new extent creates one file instead of two |

One layer, `tokenFS`, adds the token to the names, so the rest of the store, the messages and backups are unchanged. Files of one extent with several
tokens serve nothing; a repair quarantines each under its own token and reinstates the right ones, with no source. A summary with another token is removed.

Giving a copy a new token now renames every file. A crash between two renames on both replicas would leave two halves of the data, so an empty assignment file covers that time:
sync, create it, sync, rename the files, sync, remove it, sync. Readers try the old name and then the new one, so they take no lock. New files get the new token only once the
assignment is durable. My first assignment file named only the new token, and an existing test showed that a stale one then relabelled another history's files. It now names the old token too.

What stays undetected is a mix, file by file, of two histories' files without tokens, or of such files with an assignment from the token 0.

## A restore draws a new token

My first design kept the backup's tokens. A cluster that purges a table and restores its own backup then has the same identities twice. Coordinators
from between the purge and the restore would have told the workers to delete the restored copies. With a token per attempt, the catalog can follow one rule:
it deletes only copies whose token it has drawn. The same token replaces the marker of a fetched copy, so the format of backups did not change.

## Earlier releases

Extents of 0.2.0 and 0.3.0 keep the token 0. Their IDs follow the time in microseconds, and a token that their copies took without evidence would prove
nothing. So they answer at once, also on a full disk. Only extents of 0.1.0 are ambiguous, and they are compared.

| Question | Choice | Rejected |
|---|---|---|
| Is the digest the token? | No: the catalog keeps it beside a drawn token. A directory that returns to 0.1.0 is recognized by it, without a repair | A catalog from before the upgrade would derive the same token from another history's copies, and answer |
| One replica is down | Wait, or let an administrator choose | At first the other one answered after 3 s, so that an upgrade would not depend on every worker. A tester showed a wrong answer with one foreign directory and the true replica down. No answer may depend on a timeout |
| One replica is up, but its copy is damaged or lost | The other one answers. A later contradiction withdraws the token | A lost disk is ordinary, and a wrong answer here also needs a foreign directory with the same counts and times |
| The same, but the catalog may have been restored | Wait, or let an administrator choose | Here foreign copies are to be expected, and one witness proves nothing |
| Counts and times | The catalog compares them once, in two lines, when a digest arrives | Without them, two equally foreign copies would pass where 0.3.0 refused them |

What remains cannot be known: every copy that reports is of one other history, with the catalog's count and times, and has no token yet.

With 10^7 records of three columns on two workers with two threads, on a machine at a load average of 13 to 23, three runs each:

| Start on | Ready | First answer |
|---|---|---|
| Files of 0.1.0 | 13.3, 13.6 and 15.0 s | 15.6, 15.9 and 17.4 s; 12.6 s with 0.3.0, in one run |
| The same extent, which 0.3.0 has converted | 0.14 s | 0.8, 0.8 and 1.5 s |
| The same, with one replica down, under the rejected rule of 3 s, in one run | | 5.3 s |

Converting before the store opens removed the third kind of content from every copy, and the queries that timed out on a conversion. It costs the ability to
serve unconverted files from a full disk. Parallel conversions share the free space, so after a failure they are repeated one at a time, and the error names the largest
remaining file. In a run with six files of 120,000 records, the results had 0.47 to 1.03 times the size of the old files. Tiny batches under a small memory budget can take many times their size.

## Interactions

| With | What happens | Test |
|---|---|---|
| A retry | Reports of a digest are idempotent, and so is a choice with its request ID | `TestEqualCopiesAreConfirmedAndALaterSwapIsRepaired` |
| A request that is an hour late | An append or a deletion names a token. No repair starts while a request of an earlier restore runs | `TestCopyWithAnotherTokenServesNothing`, `TestRepairWaitsForARequestOfAnEarlierRestore` |
| A retraction | The digest covers retracted batches, and the batch of each row | `TestRowDigestDependsOnTheRowsOfEachBatchAndNotOnTheFiles` |
| The cutoff, a late record | None: a token does not depend on times | |
| A pin, an old snapshot | They get today's token, as they get today's replicas | `TestOpensEveryFixture` |
| `ADD COLUMN` | A NULL and a column that is not stored hash alike | `TestRowDigestOfEveryColumnTypeReadsEachPageOnce` |
| A drop, a purge | A purge deletes the rejected copy too | `TestDifferentCopiesAreRefusedUntilOneIsChosen` |
| A repair | An unconfirmed copy is no source unless no copy is complete. A repaired copy is no second witness | `TestOneCopyAnswersWhileTheOtherIsDownUntilThatContradictsIt` |
| A backup, a restore | A backup waits for confirmations, and shares no file with one from before them | `TestScenarioDirectoriesAreSwappedAcrossARestore`, `TestBackupSharesNoFileWithOneFromBeforeTheConfirmationOfAnExtent` |
| A crash at any step | A quarantine or an assignment is completed by repeating it | `TestBothHistoriesSurviveAFailureAtEveryStepOfAQuarantine`, `TestCopyStaysCompleteAfterAFailureAtEveryStepOfTwoAssignments` |
| Files that an operator copies | Each keeps its token | `TestFilesThatWereMixedByHandServeNoHistoryUntilARepairSeparatesThem`, `TestStaleAssignmentFileDoesNotApplyToAnotherHistory` |
| A full disk | An assigned token stays in memory until it can be written. Quarantined files yield to their extent's repair | `TestTokenOfAFullDiskIsWrittenByTheInventory`, `TestFullDiskKeepsQuarantinedFilesUnlessTheSourceIsIntact` |
| The memory budget | A digest reserves 28 bytes per row of one segment, as a merge | |

## Wrong guesses

1. The first digest read each number of a dictionary by itself, past the cache, so each cost a read and a checksum of its page. All tests passed. The first run of real binaries on 10^7 records had no answer after 30 s. It now decodes whole pages, and a test counts the reads.
2. I let the catalog delete a replaced copy as soon as one right copy was up, to free space for its repair. Two existing tests showed that the other worker can be dead and not yet marked down. Only the repair itself, with a verified source, now reclaims that space.
3. A repair of an unconfirmed copy sealed it at the catalog's length, which would have shortened a longer copy of the history that the catalog had lost. I found that by reading.
4. A restore deleted or took over any copy with the ID of one of its extents, as in 0.3.0. A tester restored onto coordinators that had been rolled back to an empty catalog, and then brought the latest one back: the batches after the backup were gone. A restore now does that only with the copies of failed attempts, and quarantines the others.
5. I expected to delete 900 lines. The inference went, but the comparison, its command and the replay of 0.3.0's commands are new, so the product's code shrank by about 250.
6. A contradiction was reported only for a copy that the catalog took for complete. A second tester started the worker with the right copy without its volume, and then with it: the repair, which had not run yet, quarantined the right copy, and the foreign one went on answering. While a confirmation rests on one witness, a copy with all batches is now compared before it is repaired or deleted (`TestCopyThatReturnsBeforeItsRepairContradictsASingleWitness`).
