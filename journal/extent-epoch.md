# One epoch per extent

## Problem

A group is appended to two replicas before the catalog commits it. After a failure or a rejection, the replicas
can hold batches that will never be committed, and they can disagree about them. No query may count such a
batch, and no committed batch may be overwritten.

## Options

The options were compared by reasoning; only the second was built.

**Epochs within an extent**, as terms in a Raft log. A new epoch truncates to the committed end and reuses the
sequence numbers. That needs four more mechanisms: replicas that durably refuse lower epochs, an append that checks
the previous `(epoch, sequence)`, durable truncation, and an epoch at the end of every range that a query names.
A disk that is rolled back to before a truncation holds valid-looking batches under the right numbers, so each
mechanism guards against a wrong answer. Its advantage is that a restart or a rejection creates no extent.

**Extent = epoch.** Any doubt abandons the extent, and numbers are never reused. `(extent, sequence)` then names
the same bytes forever. A replica has no fencing state. Any file with a valid checksum is correct, whichever worker
or backup it comes from, so the store needs no manifest, and repair writes its files beside the damaged ones.
The cost is an extent, and so at least one more segment per query, for each failure or rejected group.

A third option was to commit a group with its duplicates marked as retracted, which keeps the extent. Each
duplicate would then cut a segment for every later query, and add a span to every manifest.

## Choice

Extent = epoch. To bound its cost, a writer checks identities before appending for 10 minutes after a rejection.
In `TestRetriesAreStoredOnceAndCostOneExtent`, 60 duplicates among 20 new batches leave at most two extents on
their writer. The check is off otherwise because it adds a catalog round trip to every group.

## Failure detection

A timeout on the append cannot work. It must be under 3 s for a paused peer, and a 128 MiB batch takes 11 s at
100 Mbit/s. The writer pings on the other connection instead, and only while an append has been pending for 250 ms.
A hung disk still answers pings. A fixed limit for it would fail every extent at once whenever a shared disk stalls,
so the limit is relative to the other replica's latency.

Longest acknowledgement with 8 worker processes and 160 batches/s, one run each; `count(*)` equalled the
acknowledged records every time:

| Failure | Longest |
|---|---|
| replica killed | 74 ms |
| replica paused | 1,895 ms |
| leader killed | 917 ms |
| leader paused | 856 ms |

## Wrong guesses

Having no manifest makes every file safe to read. I took that to mean that choosing among files is safe too, and
it was wrong three times. None of the bugs could give a wrong answer, but each could lose a copy.

1. Recovery took the longest file at each position. An interrupted repair leaves files with another worker's boundaries, and the greedy chain ended at batch 50 of a copy that had 60. The test that cuts the power at every operation of a repair found it. Recovery now takes the chain that reaches furthest.
2. Repair removed the damaged files without a directory sync. After a power loss, recovery preferred them and deleted the repaired ones. The simulation found it.
3. Recovery treated a failed read like a failed checksum, and deleted an intact log. The simulation found it. A copy with unread files is now damaged, loses no file, and is read again before a repair.
