# A slow machine and a lost zone, on real machines

## The question

Does the second copy now remove the tail of a slow machine, and does a zone outage stay under 3 s? The [last run](where-the-time-goes.md) said no to both, but the speed checks,
the depth of the tree and the short collection of byte counts came after it, and it had no earlier release beside it. One machine cannot answer this: its workers share the disk,
the memory bus and the kernel's cache, and it holds no 12 full-size workers.

The smallest cluster that can has three zones of two machines, so that a machine is not a zone. That run already has the power loss and the skewed clocks.
