# Expired rejects that were sent again got 200

- **Found by:** a model tester of the request histories.
- **How it showed:** After a longer retention, the same body without quarantine was a duplicate of a batch without records.
- **Cause:** A batch whose expired records are quarantined keeps the digest of all its records.
- **Fix:** A request without quarantine [gets a 409](retry-with-another-on-error.md) if its original lacks records.
- **Test:** `TestExpiredRejectsThatAreSentWithoutQuarantineAreNoDuplicate`.
- **Cost:** The records need a new `Idempotency-Key`.
