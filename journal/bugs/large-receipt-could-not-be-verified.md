# `receipt verify` refused the receipt of a large query

- **Found by:** two model testers, on real processes.
- **How it showed:** A query with an array of 90,000 elements or 25,000 URLs got a receipt, whose verification failed with "the request body exceeds the limit".
- **Cause:** The command sent the SQL and the parameters back as JSON, which is up to six times as long as what a PostgreSQL client sends.
- **Fix:** The coordinator takes both from the receipt, so the request has a fixed size.
- **Test:** `TestReceiptWithALargeParameterIsVerified`.
- **Cost:** One more read of the receipt in the coordinator's catalog.
