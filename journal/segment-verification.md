# Detecting a write to a segment during a query

## Problem

Segments are mapped, and were verified before a scan if their file's size or modification time had changed. A write by another program
after that check could change an answer without any error.

## Options

A task now holds a lease, and validates the stamps of its files after each round's work. If one differs, the worker fails the task, and its parent asks the other copy.
It does so even if the file verifies again, because a second write may have undone what the scan read.

Shares of a system-wide profile of the analyst mix with about 8 segment files per task, in which the machine was two thirds busy:

| Design | Reading stamps | The runtime's monitor thread |
|---|--:|--:|
| `os.Stat` by name | 4.7% | 3.9% |
| `fstat` on a descriptor that stays open, as a raw system call (kept) | 1.5% | 0.8% |

The path walk was half of the cost. The other half was Go's notice to its scheduler, which wakes the monitor thread. The price is one descriptor per segment file.
A failure to open one counts as a read error, which removes nothing.

Not built: `inotify` allows 128 instances per user by default, and reports a write only after it. A checksum per read would detect silent disk and memory errors too, but most queries
read a few cache lines of many pages, so verifying those pages would multiply their work. That limit remains; a file system with checksums covers the disk.
