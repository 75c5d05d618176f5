# Repair

## Problem

Release 0.1.0 repaired one extent at a time, one 256 KiB chunk at a time, and paused after each. It held each segment in memory, started
an interrupted extent again, fetched a whole extent for one damaged file, and could not combine two damaged copies. A worker that was
down for 15 s had all its days copied. A production worker holds some hundred gigabytes, which took hours, with one copy meanwhile.

## Measurements

Two worker processes on one shared 32-core virtual machine (load average 25 to 80) with one disk. One worker's extents are deleted, the
source's files are evicted from the guest's page cache, and the time runs until `status` shows two copies. One run per cell unless several are listed.

| Link | 0.1.0, 638 MB | Now, 481 MB, load 80 | Now, 962 MB, load 25 | Limit |
|---|---|---|---|---|
| 1 Gbit/s | 34 MB/s | 119 MB/s | 123 MB/s | 125 MB/s |
| 4 Gbit/s | | 332 MB/s | 489 MB/s | 500 MB/s |
| Unlimited | 39 MB/s | 387, 444 MB/s | 680, 851, 797 MB/s | `cat` and `sync` of the same files before each run: 552, 905; 714, 857, 877 MB/s |
| Peak memory of the target | 783 MB | 48 to 61 MB | 49 to 62 MB | |

The host caches the virtual disk, so cold reads alone ran at 1 to 4 GB/s and the target's writes are the limit. At load 80, the 4 Gbit/s run and one
unlimited run stayed under 70% of their limits. A kill of the target or of the source halfway cost 9% more bytes. With a query every 100 ms, repair
fell from 332 to 29 MB/s, and the queries took 5 ms at the median and 28 ms at most. The gains of pipelining, parallel files and background fsyncs were not measured apart.

## Files, not segments

The old source served "the segment that holds batch N", so it had to index its log first, and would have had to convert a file of 0.1.0. That needs
memory and disk space on the only worker that still has the data. Now a source lists files and reads bytes. The target does everything else, and logs,
old files and files beyond a gap need no case of their own in the protocol.

Choosing files is a shortest path over their boundaries. The first version priced a rebuilt byte at four downloaded bytes, since a merge is slower
than a link. In the test, one damaged segment of seven then fetched five: the boundaries never met again, and taking all later segments was cheaper
than cutting two. With equal prices it fetches at most three there.

Pages of two builds are never mixed, because the rows of two builds need not be in the same order. Two copies of the same build, which a repair
leaves, could be combined page by page; that is not implemented.

## What the tests found

- A resumed download passed its verification from the page cache, although an earlier fsync had failed and the disk lacked the bytes (one of 1,500 random schedules). It is now verified from the disk.
- Renaming all new files and then syncing the directory once let a power loss keep only a later one. The start preferred it to an old file that overlapped it, and readable batches were hidden until the repair finished. Each name is now synced in order.
- After a full disk and a drop, writes first stayed refused because a merge that did not fit failed every 10 s. With that fixed they still did: the drop freed about 5 MB, and compaction spent them on segments that covered no whole 32 MiB log. Logs are now at most 1/256 of the disk, and appends stop at a reserve. On 128 MB disks, writes resume 8 s after the drop.
- Once a start read only metadata, the history checker failed: files that were corrupted while a worker was down counted as copies until something read them. A full pass after each start would read hundreds of gigabytes, so a worker checks only its newest 16 MiB.

10,080 bit flips, zeroed pages, misplaced pages and read errors (6,720 in segments, 3,360 in logs) in the simulation gave no failed query, no wrong
answer among 16,524, and a replaced file each time. Each fault is applied to the bytes of a read just before it happens, after the page cache is emptied, so none goes unread.

## Many small copies

The history checker found 960 small copies that took 108 s to repair. The first suspect was the limit of 4 fetches at a time. A profile showed instead that
46% of the target's CPU time and 59% of the source's went to listing the directory: each repair, and each cleanup after a build, listed and sorted all files to find those of one extent.

| Change | Gain |
|---|---|
| The store indexes its file names by extent, and a small file pauses in proportion to its size | 2,000 damaged copies under queries: 34.5 s at load average 250, and 3.1 s at 83. The loads differ, and the two changes were not measured apart. |
| Fetches are reported once a second during a backlog. No fetch starts during a report, so it was 4 copies per catalog commit. | In virtual time with commits of 400 ms, 48 copies take under 1.2 s. Not measured alone on a cluster. |
| All three, in two alternated runs at load average 10 to 15 | 11.4 and 13.1 s before; 1.4 and 1.9 s after |

## When to replace a down worker

| Option | Why not, or why |
|---|---|
| Everything after 15 s | A reboot starts to copy 60 days. |
| Everything after 15 minutes | Most queries read the last day, and have no second replica to evade a slow worker meanwhile. |
| The newest bytes up to a budget | A production day exceeds any budget that is small, and a small cluster would copy its whole history. |
| **The last day after 15 s, the rest after 15 minutes** | A reboot copies one or two days of 60. The cost is 15 more minutes with one copy if the disk is really lost. |

A writer keeps its partner, so a worker's extents have about two sources, which bound the repair of its disk however many targets there are. Targets take
8 copies each: 15 of them share 120 extents. One target per extent would make 120 new pairs of workers, and each pair is a way to lose data.
