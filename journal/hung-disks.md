# Hung disks

A worker timed only its probe file, and a coordinator only the writes of its log. Both detectors needed a mutex that another disk call could hold. Testers found four hangs that neither noticed.

## The check

`test/hungdisk` runs real nodes under load on a virtual clock, and hangs one method of the file system at a time: 14 on a worker, and 16 on a leader and on a follower, with Pebble on an in-memory disk.
On a worker only the calls on copies hang, so the probe passes. The check knows no bug. On the code before the fix:

| Hung call | Result | Known before |
|---|---|---|
| Worker: `statfs` | The clock stops, with goroutines waiting for a replica's mutex | yes |
| Worker: the other 13 | The worker is never `full` | only reads and removals |
| Worker: a read, without that first assertion | The copy is never replaced | yes |
| Worker: a removal, likewise | The partner's drain never ends | yes |
| Coordinator: a read, an open or a `stat` of the state | The clock stops, with goroutines waiting for the member's mutex | only the read |
| Coordinator: a creation, write, fsync, close or removal of the state | The member stays ready, as leader and as follower | no |
| Coordinator: the 7 calls on the log | Passes | |

So it finds all four, and the hung checkpoints. Its first version missed the removal, because it drained before the load had purged a table. It takes 28 s, and about 75 s under the race detector, in child processes.
It does not hang the calls of a starting node, nor those on the small files of a worker's membership. `OpenForAppend`, `Prefetch` and direct reads are timed, but its files are too small for them.

## What counts as hung

| Option | Result |
|---|---|
| The wall-clock age of a call | Rejected: a paused process would mark copies as damaged. The age is counted in ticks of a second. |
| The age alone | Rejected: a slow disk with a deep queue, or one fsync of a large file, looks hung. |
| No call at all has returned | Rejected: it misses one hung file on a disk that otherwise answers. |
| The age since the last return of an *older* call, plus a second per MiB, once all older calls are hung | Chosen. A disk that serves its queue is never hung, and a call that others overtake is. |

The price is that a hung fsync of a large file hides later hangs for a second per MiB. The probe still finds a disk that hangs as a whole.

Only a hung read makes a copy damaged. If writes did, a freeze of all disks for a snapshot would leave every open extent without a complete copy.

**A wrong guess:** that `full` could only help writers. A `full` worker left the list of trial writes, so a writer forgot that the logs of its zone hang although trials pass, and stalled for 4 s on the zone's next worker.
`TestWriterStallsOnlyOnceForDisksThatHangOnSomeFiles` caught it. A worker whose probe passes despite a hung call now stays listed.

## The coordinator's mutex

| Option | Result |
|---|---|
| Read the state outside the mutex | Not tried: applying a command reads the state, and must exclude all readers. |
| Run each view on its own goroutine, and abandon it | Rejected: views write their callers' variables, and take leases. |
| Let the waiters give up | Built, but alone it leaves the statement that makes the read without a reply. |
| Fail the read below Pebble | Built. The existing handling of read errors then reopens the directory. The error is `ETIMEDOUT`, so nothing is discarded. |

The timeout is 10 s and not the log's 3 s, because a failed read costs a reopening, and ends a running backup.

## Costs

Measured on a machine with a load of about 80 on 32 cores.

| | Before | After |
|---|---|---|
| Timing one call | reads only | 0.56 µs, for every call |
| A view of the catalog, alone | 0.22 µs | 0.29 µs |
| The same, from 8 threads that do nothing else | 0.33 µs | 0.98 µs, because a channel hands the lock over in order |
| A lookup that misses Pebble's cache, with a goroutine for each read | 17.5 µs | 39 µs |
| The same, trying `RWF_NOWAIT` first | 17 µs | 18.8 µs; only a read from the disk pays for the goroutine |
