# Detecting a write to a segment during a query

Superseded by [verified-reads.md](verified-reads.md), which removed the mappings, stamps and leases.

## Problem

Segments are mapped, and were verified before a scan if their file's size or modification time had changed. A write by another program
after that check could change an answer without any error.

## Options

A task now holds a lease, and validates the stamps of its files after each round's work. If one differs, the worker fails the task, and its parent asks the other copy.

Shares of a system-wide profile of the analyst mix with about 8 segment files per task, in which the machine was two thirds busy:

| Design | Reading stamps | The runtime's monitor thread |
|---|--:|--:|
| `os.Stat` by name | 4.7% | 3.9% |
| `fstat` on a descriptor that stays open, as a raw system call (kept) | 1.5% | 0.8% |

The path walk was half of the cost. The other half was Go's notice to its scheduler, which wakes the monitor thread. The price is one descriptor per segment file.
A failure to open one counts as a read error, which removes nothing.

Not built: `inotify` allows 128 instances per user by default, and reports a write only after it. A checksum per read would detect silent disk and memory errors too, but most queries
read a few cache lines of many pages, so verifying those pages would multiply their work. That limit remains; a file system with checksums covers the disk.

## Wrong guess

"A file that verifies after its stamp has changed is intact." Linux sets the modification time when a `write` begins. The independent check made one write last 0.7 s: a query verified the
old bytes under the new stamp, and the sum was wrong from then on ([history-checker.md](history-checker.md), finding 6).

| Option | Outcome |
|---|---|
| Wait until the stamp is old enough | A write has no time limit. |
| Accept a stamp only if `F_SETLEASE` shows that no writer has the file open | Exact on local Linux file systems, but others refuse the call. Not built. |
| Treat any change as damage | Safe and less code. By itself, a `touch` of both copies would make an extent unavailable until a restart. |
| That, and a repair without a readable source copies the worker's own files to new ones (kept) | The copy is verified in private memory, and no writer has the new file open. |

The same fallback fixes simulation seed 519,204, where a failed repair had replaced a corrupt file that the worker still mapped; the injector was left as strict as it was. The write that gave the wrong sum now gave the right one in 8 of 8 attempts,
and a query after a `touch` of both copies took 34 ms. A scan that panics on changed bytes now does so in its handler, which returns an error (finding 7).

The next check showed the same wrong sum from a worker that started during the slow write (finding 8). There is no earlier stamp to compare with, so recovery uses `F_SETLEASE` after all, and only a definite
refusal counts as damage. Copying every recently modified file was rejected: it would slow each restart after a crash, and a write has no time limit.

I had assumed that a file which the worker has just written needs no probe. The third check started its write between the rename and the mapping (finding 9), so every part that will serve is now probed.
