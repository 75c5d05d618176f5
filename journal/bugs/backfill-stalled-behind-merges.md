# A backfill stalled behind merges that never started

- **Found by:** the lead, a model, in a backfill of `cdn` on 1,000 one-thread workers on separate, busy machines. Release 0.4.0 has the same code.
- **Symptom:** About 50 shards fell from 250,000 to 20,000 records/s, the rate at which backpressure times out, until their workers were restarted ten minutes later.
  One copy had two segments and then over 300 batches in logs, while another extent kept its worker's only merge slot. The other copy gained a segment every two minutes.
- **Cause:** Three faults, each reproduced on the virtual clock.
  1. The compactor visited the newest extent first, so an extent that always had a merge due starved the older ones of the slot.
  2. Every append restored a merge source that had failed, so the copy waited another `fetchTimeout` for its next merge.
  3. A copy waited for that timeout even if the source's file split one of its parts, and so could never fit.

  The first guess was 3. But 1 and 2 explain the files better: the copy with only logs was probably the starved source, and the other merged for itself once per timeout.
- **Fix:** Blocked merges get the slot in the order in which they were blocked. A file that splits a part ends the wait at once. After a failed fetch, the copy merges for itself for the rest of the extent.
  Returning to the source once the debt is merged was rejected on paper: a stalled source would throttle the writer again in every cycle.
- **Test:** `TestExtentsAlternateInTheOnlyMergeSlot`, `TestAppendDoesNotRestoreAFailedMergeSource`, `TestCopyDoesNotWaitForASourceWhoseFileSplitsAPart`. The load on 1,000 workers was not part of this check.
- **Cost:** After one failed fetch, both copies merge the rest of that extent, which took a quarter more processor time in [backfill.md](../backfill.md). A new extent's merge waits for one merge of each extent that was blocked earlier.
  An ordinary backfill is unchanged. With 6 shards of 9 x 10^6 `cdn` records on three one-thread workers, single runs fetched 50.0% of the segment bytes before and after, at 1.30 and 1.32 million records/s.
