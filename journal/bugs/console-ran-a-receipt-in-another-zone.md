# The console's Run on a receipt gave another answer

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** The receipt of a statement that was prepared in another zone showed 11, and Run on the unchanged form 111. With the zone `GMT-09:00`, Run was refused.
- **Cause:** The request had only the fields of the form. Both were regressions of the fixes of those zones.
- **Fix:** While the form is unchanged, the request and its link name the receipt.
- **Test:** `TestRunRepeatsTheZonesOfAnUnchangedReceipt`.
- **Cost:** None.
