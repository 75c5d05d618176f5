# Replacing a file, and knowing that a load is incomplete

[exact-loader.md](exact-loader.md) has since replaced the recognition of edited files.

## Problem

A file with one corrected line was loaded again in full, an equal file with another `--set` was skipped, and a log that was rotated to an unfamiliar name while no follower ran lost its last lines. A source that had stalled for 38 days did not show, because other sources kept its shard current. All of these exited with 0.

## Recognizing an edited file

A load's ID is a hash of its first record, so an edit of that record hides the relation. The file name does not help: `access.log` is another file every day. Each load therefore has two tags, hashes of its first record and of the next eight, and a new file probes for them at three alignments. Below 64 bytes, the hash includes the file name, or small unrelated files would be refused. Hashes spread over the whole file would recognize more edits, but would need a pass over the file before its identity is known; that was not built.

## Replacing atomically

| Option | Why not, or why |
|---|---|
| Retract, then load | A snapshot in between has neither. |
| Load, then retract | A snapshot in between has both. |
| One batch | Limits the file to the size of a batch. |
| Hidden batches | Chosen. A manifest already excludes spans of an extent, so workers needed no change. The last commit reveals the batches and retracts the old load at one revision. |

Two replacements of one load would both have become visible, so a replacement conflicts once the load that it names is gone.

## Gaps

The follower still has no local state. It tags the load of the file that it reads, and removes the tag only when that file is finished and a later one has the tag. Removing it as soon as the file was finished would leave no trace while the new file is still empty. At a start, a tagged load without a file starts a search by content, and becomes a gap if that fails. A gap means "not known to be complete": the missing file may have had no further line.

With copytruncate, lines between the copy and the truncation never exist in a file that outlives the truncation. That loss cannot be prevented or counted, only announced.
