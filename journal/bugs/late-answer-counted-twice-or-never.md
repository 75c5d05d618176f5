# The answer to a canceled duplicate was counted twice or never

- **Found by:** a model developer, who compared the reported bytes with the simulated network's count.
- **How it showed:** The bytes of a round were wrong by a multiple of 24, the size of such an answer. `TestReportedBytesIncludeTheAnswersToCanceledDuplicates` failed in 63 of 500 runs on several threads.
- **Cause:** A report adds the expected answers to the counted bytes. The transport counted an answer and marked it as arrived in two steps, and the report read both in two steps.
- **Fix:** `rpc.Meter.CountAnswer` does both under the meter's mutex, which the report holds too.
- **Test:** That test, which passed 1,500 of 1,500 runs. It compares the report with the network's count, which now includes the texts of errors.
- **Cost:** One lock of the query's meter for each reply.
