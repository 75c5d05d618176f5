# A replica's hung disk stalled a large batch for 11 s

- **Found by:** a model tester of the client history.
- **How it showed:** With an 8 MB batch in flight, one worker's frozen disk stopped the writes of a healthy worker for 11 s.
- **Cause:** The timeout allowed 2 µs per byte for the link, even once the replica had every byte.
- **Fix:** The writer asks a lagging replica for how long its write has waited for the disk, and compares that with the other replica's disk time. Comparing it with that replica's latency failed: backpressure is part of the latency, and gave a stall of 19 s in the test.
- **Test:** `TestHungDiskDelaysALargeBatchByLessThanThreeSeconds`.
- **Cost:** A backfill leaves a slow disk as early as live traffic does, which can make more extents.
