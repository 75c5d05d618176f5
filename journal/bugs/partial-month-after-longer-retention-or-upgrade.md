# A month without its quarantined records was billed after a longer retention or an upgrade

- **Found by:** a model tester.
- **How it showed:** The sum was 19,000 instead of 30,000, with status 200.
- **Cause:** The missing time counted only while it was before the cutoff, and earlier releases had recorded none.
- **Fix:** The catalog keeps the time until its load is replaced or accepted, and the upgrade bounds it for existing rejects; see [the cutoff](../expiry-cutoff.md#records-that-the-cutoff-kept-out).
- **Test:** `TestQuarantinedTimeLastsUntilItsLoadIsRetractedOrAccepted`, `TestUpgradeBoundsTheTimesOfRejectsByTheCutoffOfTheirCommit`, `TestPeriodThatLacksARefusedOrQuarantinedRecordIsExpired`.
- **Cost:** One seek per query of a table with a retention. After the upgrade, malformed rejects also need `loads --accept-expired` before an earlier period is answered.
