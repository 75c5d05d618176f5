# The mode of flat keys for every group took quadratic time

- **Found by:** a model tester of costs.
- **How it showed:** With 256 MiB, 8 times the records took 53 times the CPU time, in 87 rounds that read 21 GB.
- **Cause:** A step whose reports exceed the memory is divided into rounds, in proportion to the records. In each round, a task partitioned every segment that it could not keep, and read its dictionary.
- **Fix:** A request lists the other rounds of its step (`grouped.Step`). The task answers all of them in one pass over each segment, and keeps the reports in a scratch file. [The design](../cost-check.md#one-pass-for-all-rounds-of-a-step) has the options.
- **Test:** `TestModeOfFlatKeysPerGroupIsLinearInTheRecords`, whose worker now has scratch files, with their reads counted; `TestRoundsFromAScratchFileEqualTheReference`.
- **Cost:** Only if a task cannot keep its partitions: a scratch file of the size of the step's reports, and requests of up to a quarter of the size of a round's reports. Without disk space, the time is quadratic as before.
