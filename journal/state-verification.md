# Verifying state.db after the start

This is the store of release 0.1.0. [catalog-store.md](catalog-store.md) describes what replaced it.

## Problem

A coordinator verified every pair before it served, so its restart time grew with batches: an extrapolated 8 minutes after
a week at 1,000 batches a second. The check cannot be dropped. A missing idempotency key would count a batch twice.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| The next key in each pair's checksum | Proves an absence, but accepts a stale page, which the old sum exposed. |
| One flat list of range digests, checked at the start | Still linear: small ranges make the list long, and large ones make reads slow. |
| A digest tree, with commits during the verification | A commit trusts the free list and overflow counts, which no digest covers, and could overwrite a page under a reader. |
| **A digest tree, and no commit until the verification ends** | Chosen. No write reaches an unverified file, as before. |

Corruption can now be found in the middle of a command. Ending the process would not do: the next start replays the same
command before the verification gets there. The read aborts the command, and the member discards its directory.

## Measurements

`BenchmarkBolt` on one core of a loaded machine, with the file in tmpfs; old and new alternately, three runs each.

| | 100,000 pairs | 1,000,000 | 4,000,000 |
|---|---|---|---|
| Open and first read, old (ms) | 30, 32, 27 | 301, 316, 394 | 1,519, 1,378, 1,588 |
| Open and first read, new (ms) | 0.48, 0.26, 0.34 | 0.33, 0.40, 0.67 | 0.71, 1.72, 0.59 |
| Background verification (ms) | 53, 33, 57 | 442, 599, 541 | 2,373, 1,885, 1,996 |
| Checkpoint of 4,096 random keys, old (ms) | 33, 39, 39 | 71, 74, 95 | 111, 130, 188 |
| The same, new (ms) | 61, 40, 44 | 92, 112, 88 | 151, 161, 146 |
| Written by that checkpoint, old and new (MB) | 10.8, 11.1 | 19.3, 21.2 | 26.3, 33.1 |

The digests cost disk writes in the background checkpoint. The log and the Raft messages are unchanged; commit latency
was not measured again. Nor was a cold file, whose verification, and so the backlog in memory, takes longer.

## What the damage test found

It flips bits, truncates the file, and copies every page over every other one. Each read before the verification must
be right or report corruption, and the verification must find whatever a read found.

1. A cycle of page IDs overflowed the stack in bbolt's search, which Go cannot recover from. The old check used the same
   search. Unverified pages are now read by a walker with a depth limit.
2. A stale root page gave an earlier commit, consistent with all its digests. The root now stores its transaction ID.

With `-stride 3`, all 77,190 damaged files passed, and 20,672 of them were reported as corrupt.
With `-stride 1`, a flipped bit at each of the 114,688 offsets passed too; 16,316 were reported.
