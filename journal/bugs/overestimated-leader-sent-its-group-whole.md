# An overestimated leader made a search send every key of its group

- **Found by:** the [check of costs](../cost-check.md).
- **How it showed:** The leading client of each customer took 4.2 CPU s and sent 13 MB with day files, against 0.08 s and 2 KB on segments. With a few retractions it timed out.
- **Cause:** The candidates of a group are the keys that can reach an estimate of its k-th total. Retracted records in a day file, negative values and equal hashes all inflate that estimate. The proof then failed, and the group was sent whole.
- **Fix:** The group returns to the threshold round once, with the verified total of its k-th candidate, which the verifier does not raise. The proof is unchanged, and still compares only exact totals with a bound.
- **Test:** `TestOverestimatedLeaderDoesNotSendItsGroupWhole`.
- **Cost:** Up to three more rounds before a group is sent whole, after a failed proof.
