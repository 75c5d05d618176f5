# A retry stored a reject of 0.1.0 again

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** 0.1.0 had stored the rejects of a request and then failed it. After the upgrade, its retry added one of them again.
- **Cause:** The stored rejects were reconstructed only by the rules of 0.2.0, and expired ones not at all.
- **Fix:** The rules of both releases are tried, and so is the identity of each possible number of expired records.
- **Test:** `TestRetryOmitsTheRejectsThatAnEarlierReleaseStored`.
- **Cost:** For 7 days after the upgrade, one read of the catalog per 1,024 expired records.
