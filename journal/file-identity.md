# File identity and following a log

[exact-loader.md](exact-loader.md) has since replaced all of this but the prefix digest.

## Problem

Operators load the same bytes many times: a cron job over `access.log*`, a file that grew, its rotated and
compressed copy, a follower that was killed. Each record must count once, and two different files must never
be taken for one. The catalog's link is the slowest in the cluster, so the state per file must be small.

## Options

These were compared by reasoning about failure cases; only the chosen one was built.

| Option | Why not |
|---|---|
| Path or inode, with offsets in a local state file | Rotation changes paths, compression changes inodes, and the state file cannot be updated atomically with a commit. |
| An idempotency key per chunk, from its content or offsets | A grown file or a restarted follower cuts different chunks. Keys also expire. |
| Fingerprint of the first record, and an offset | Files that start alike are taken for one, and the second one's records are skipped silently. |
| **Fingerprint, offset and digest of the prefix, advanced by compare-and-set in the commit** | Chosen. Resuming must hash the prefix again: 0.5 s for 677 MB, 1.9 s from gzip. |

## Shorter files

A prefix digest says nothing about a file that is shorter than the stored prefix. That file is either an older
copy (load nothing) or a different file (load everything), and both occur: copytruncate makes a copy that lacks
the last lines that a follower has read. Deciding every case needs state per record. The digest therefore carries
checkpoints, dense at both ends: up to 112, and 24 for a followed file, which commits every second. A mismatch proves
a different file, and ending on a checkpoint proves a copy. Anything else is an error that names both possibilities;
a follower skips the file with a notice.

## Following

The follower does not model rotation. It keeps the file and its rotated names open and catches up each one that
changes; identity by content does the rest. A seeded simulation interleaves polls and restarts with every step of rename,
copytruncate and compression, with half-written lines, copies and archives. 2,000 seeds pass; the test runs 25.

Wrong guesses on the way:

- A rotated file was taken as finished when it had been idle for 2 s and the live file was not empty. During a
  copytruncate the live file is never empty, so a stalled copy would have had half a line stored. Now the live file must
  belong to a different load.
- At the start, rotated files were read as finished in order to fingerprint them. The simulation produced a copy
  of half a line, which stopped the follower.
- After a truncation, the follower waited for the next poll. Seed 261 truncated again in between and lost 15 records
  that had been visible for a whole poll. It now reads the new content at once.
- Rotated files were caught up in name order, which is newest first. A kill in the middle would have left an
  older file behind two loaded ones, where a restart takes it for history. They are now loaded oldest first.

Loading every rotated file on every start would be simpler than deciding what is history. It was rejected because it
loads archives that the user did not name, possibly stored already under another source, and reloads retracted files.

## Rejects

Rejects are committed before their chunk, under a load of the same ID in the table of rejects. A key per chunk would
store them twice when a loader is killed between the two commits and its successor cuts different chunks.

## A follower that never committed

If a follower is killed before its first commit and the log rotates, the catalog and the directory look exactly as they do at a first start. A marker
in the catalog would not help, because an unreachable cluster is the usual reason for having no commit. A local state file would, but it adds a
second source of truth and a writable path. The follower instead names every file that it leaves out, and the manual gives the remedy.

## The encoding belongs to a view

`TestStandardInputHasTheIdentityOfItsContent` failed once with "the compressed data is truncated or corrupt", and then passed 400 times. Following a pipe, the loader had taken a view
of 0 bytes and found it plain. The copy of the pipe then arrived, and the next read found gzip's magic bytes beyond the view. The follower ended with that error, before it stored anything.

The encoding is now detected from the view's bytes alone. Ignoring decoding errors until a pipe ends would also have passed that test, but would have left the calls of one pass free to disagree.
`TestViewIgnoresMagicBytesBeyondItsSize` gave the same error before the change, without depending on timing.

## An encoded file can be unfinished too

We had assumed that a compressed or UTF-16 file which decodes is complete, and so counted its unterminated last line at once. UTF-16 decodes at any length, and an archive between any two members or frames.
A follower stored 100 for 100150 (finding 15 of [history-checker.md](history-checker.md)). Encoded files now finish by the same rules as plain ones.
Keeping the shortcut for rotated archives alone was rejected, because a compressor that writes several frames may cut them anywhere.

Reading that code showed a second fault: only a plain file was checked for a rewrite, so a truncated and refilled UTF-16 or gzip file was read on from its old offset. An encoded file is now identified again whenever it changes.
The costs, not measured: a follower decodes an archive once more when it becomes final and up to twice per change, and `ingest` waits up to 0.5 s for an encoded file that has just been written.
Findings 16 and 17 stop the follower without storing a wrong record, and remain as limits in the manual.

Identifying again was not enough, and at first made things worse: a rewrite during the identification stored records twice (finding 18), where the follower had exited before.
The missing piece was the check that plain files have after each read, whose absence also caused finding 19. A pass now keeps the first and last 4 KiB of its view as they are in the file,
and each read of an encoded file compares them afterwards. Finding 20 remains: such an archive is now treated like a plain file.
