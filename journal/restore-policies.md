# What a restore does with each record

## Problem

One predicate, `IsExported`, decided three things: what a backup has, what a restore deletes in its target, and, by omission, what it imports. A new kind of record was
exported and replaced unless its author thought of it. Model testers found four such records: views, receipts, the results of requests and the Kafka group.
Listing every prefix and header field found two more: the target's claims, and `HasRefusals`.

## Decision

`restore_policy.go` gives each prefix and each header field one policy. Export, clearing and import read it, and an import fails for a prefix that has none.
A test parses the package for constants of type `keyPrefix`, because a list of the prefixes would be forgotten together with the table.

### Completeness

| Option | Result |
|---|---|
| End the attempt in `StartGeneration` | Not built. That call has no version, so a replayed log of 0.4.0 would change its effect. It also fails a restore that has lost nothing. |
| A count or digest of the pairs | Not built. It misses a lost `ClearRecords`. |
| Number every command of the attempt | Chosen. A log loses only its end, so the next command shows the gap. |

### Receipts

Both sides' receipts stay, but those of a failed attempt must not. Staging them would make the last command move every receipt. A marker for each would make it delete as many keys.
So each command of 128 KiB writes one undo record, which the next attempt applies and the last command deletes.
It also holds replaced receipts: a purge rewrites a receipt as one part, so both sides can have the same one in different numbers of parts.
The target's snapshots do not stay, because their IDs would then show the backup's data.

### Results of requests

Dropping the target's results lets a late duplicate of the `DROP` remove the restored table. Keeping only those of drops answers a replayed `DROP` with a false 200, and a stored result does not
say which command it belongs to. The repeat does, so the restore only marks a result as undone, and the repeat decides: a removal gets `conflict`, and anything else applies.

### Table IDs

The public API has 32-bit IDs, and existing tokens hold them. A jump at each epoch, as snapshot IDs make, would use them up. So each ID is drawn from 10^9 values, and recorded so that one cluster never repeats it.
A token fits a table of another history with a probability of 10^-9 if the names are equal.

Tokens for the counted IDs of earlier releases are equal in every field, so no check of a token can tell two such tables apart. Renumbering the backup's tables would revoke their own tokens.
The restore therefore fails if the target has had another table with that name and ID. A new cluster that is given an unrelated tokens file has no such record, and cannot notice.

**Wrong guess:** the revision of the creation seemed to identify a table, since revisions are times in microseconds. The unit test passed. On two real clusters of 0.4.0 the token still read the other
table, because a new cluster creates its first table before its first epoch, at the same small revision. The identity is now the time of the first snapshot since the creation, which every backup has.

The check also runs before the restore closes the cluster, and at each rename. Reopening the cluster after a refusal was not built: the target's snapshots are gone by then.

### Erasures

The target's receipts stay, but its former names go, and a purge finds receipts by those. Erasing all of them in the restore would remove rows that nobody asked to remove.
Keeping the names would give them a meaning in the backup's snapshots. So the restore stores each table's erasure in advance, and the purge of its name activates it.

## Cost

No commit or query does more work. The last command of a restore also reads one day of results, and one snapshot for each table, view and former name.
For 60,000 extents it took 0.59 s in one run on a busy machine (`-bench FinishRestore`); [the earlier figure](backup.md#measured) is 0.39 s, and the two were not run side by side.
