# One memory budget per node

## Problem

Nothing limited what a node allocated. Forty statements of 650 KB killed a coordinator, and one top-k over keys of 64,000 bytes killed a worker with a limit of 1 GiB.
A Go memory limit alone cannot help: it makes the collector run more often, but live memory still grows.

## Options

| Design | Outcome |
|---|---|
| One pool for all work | Not built. A merge that waits for queries, and a query that waits for that merge's segment, deadlock. |
| A fixed size for the page cache | Not built. It would leave the 70% that work may need unused on an idle node. |
| **A limit per class, and a page cache that borrows the unreserved bytes** | Kept. |
| Reserve a query's worst case at its start | Not built. With keys of up to 64 KiB the worst case exceeds any budget. |
| **Grow as needed; when every holder waits, refuse the youngest** | Kept. A cycle across nodes is invisible to each, so a wait also ends after 10 s. |
| Fetch a large reply only after reserving it | Not built: one more round trip. The transport charges a reply when it reads the header, and skips the payload if that fails. |

Parsing and binding keep 27 bytes per byte of text for a list of 100,000 numbers, 51 for a chain of `OR`, and 67 for one with arithmetic, so a statement reserves 80.

## Results

One run each, on a shared machine, in a cgroup of 1 GiB per node.

| Case | Outcome | Peak of private memory |
|---|---|--:|
| 40 statements of 650 KB at once | 18 answers, and 22 times 429 after the wait | 134 MiB |
| Top-100,000 of 16,000 keys of 64,000 bytes | 413 after 1.1 s | 308 MiB |
| 256 percentiles of those keys | 413 after 1.0 s | 236 MiB |

## Wrong guesses

- **Counting messages is enough.** With only requests, replies and merges reserved, the top-k still killed a worker at 1,009 MiB, and the percentiles reached 988 MiB: a leaf builds
  its list before any message exists. Lists of keys now reserve as they grow. Lists are also compressed, so a compressed payload now states its original size.
- **Each part of a query can have its own reservation.** The driver held two, and the second waited for the first, three times for 10 s. The pool saw no cycle, because the first was not waiting.
  They are one now, which turned a timeout after 30 s into the 413 above.
- **An explicit `--memory` is right.** `cluster up` writes a share of the machine into each node's command line, which is too much if that node is later started in a smaller cgroup. The smaller of the two applies.

## Not reserved

A scan's row selections and scratch tables, a reply that waits in a connection's queue, a driver's views, and the catalog. With eight modes per group on 8 million unique keys,
workers reached 873 MiB of their 1 GiB, of which most is the scan's sorted hashes.
