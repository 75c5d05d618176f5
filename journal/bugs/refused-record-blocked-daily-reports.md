# One refused record made a complete table refuse its daily reports

- **Found by:** a model tester.
- **How it showed:** After an `INSERT` with the year 0207 got 410, every grouping by day without a lower bound was `expired`.
- **Cause:** The refusal counted as a stored record that had expired.
- **Fix:** The error names the `loads --accept-expired` command that ends the refusal; see [the cutoff](../expiry-cutoff.md#records-that-the-cutoff-kept-out).
- **Test:** `TestPeriodThatLacksARefusedOrQuarantinedRecordIsExpired`.
- **Cost:** One more read of the table per refused batch.
