# A copy whose reads hung counted as healthy

- **Found by:** a model tester, on real processes.
- **How it showed:** Reads of one segment never returned. For 130 s nothing was under-replicated, and after the kill of the partner the query failed.
- **Cause:** Only the probe file could make a disk suspect. The scrubber waited in the read, and verified nothing else.
- **Fix:** A hung read marks its copy as damaged and the worker as `full`. Scrubs and verifications stop waiting for that copy, and neither they nor a repair read it again until the call returns.
- **Test:** `TestCopyWhoseReadsHangIsReportedAsDamaged`, `TestWorkerNoticesEachKindOfHungCall`.
- **Cost:** One hung call keeps new copies from its worker until it returns or the process restarts. See [hung disks](../hung-disks.md).
