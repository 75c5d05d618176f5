# A month that lacked refused records was billed as whole

- **Found by:** a model tester.
- **How it showed:** Status 200 with 17,000 of 28,000 in `GROUP BY`, 18,000 of 30,000 after a refused file, and 19,000 of 30,000 after `--accept-rejects` for a malformed line.
- **Cause:** Refusals had a narrower check than other missing records. It trusted the time of the first refused record, and every acceptance of rejects cleared it.
- **Fix:** A refusal makes the table incomplete before its cutoff, until `loads --accept-expired` names that time; see [the cutoff](../expiry-cutoff.md#records-that-the-cutoff-kept-out).
- **Test:** `TestPeriodThatLacksARefusedOrQuarantinedRecordIsExpired`, `TestReportedTimeIsBoundedByTheCutoff`.
- **Cost:** One refused record fails the unbounded reports by period until it is accepted.
