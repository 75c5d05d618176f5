# The tail on separate machines

## Questions that one machine cannot answer

1. Is the tail gone once the second copy is warm and late tasks also run there? The replay draws its stalls from a model, and the workers of one machine share a processor, a disk and the kernel's cache.
2. Which is better on real machines: no duplicates, duplicates of late tasks, or of all? What do they cost in bytes and in reads of the first copy?
3. What is the p99 of the production mix on 1,000 workers, and what do its slowest 1% wait for?

A tail needs enough machines that some are stalled in most rounds. Six had almost none, and a tenth of all machines stall often, so the first two questions take 25 machines. The third needs the full size.
