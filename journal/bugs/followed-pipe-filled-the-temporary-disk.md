# A followed pipe filled the temporary disk

- **Found by:** a model tester.
- **How it showed:** After 385 MiB of committed input, the temporary file had 385 MiB of blocks.
- **Cause:** Nothing released committed text, because a conflict or a restore made the loader hash the pipe from its start.
- **Fix:** See [the tail of a pipe](../pipe-tail.md).
- **Test:** `TestFollowedPipeReleasesCommittedTextAndContinuesItsLoad`, `TestRestoreBeyondTheTailOfAPipeIsAGap`
- **Cost:** Released text is read and hashed once more: in one run each, 150 MiB took 2.44 instead of 2.26 s of CPU as an access log, and 2.42 instead of 2.28 s as NDJSON. A restore that loses more than 64 MiB of a pipe leaves a gap.
