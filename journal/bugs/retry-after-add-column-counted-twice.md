# An identical retry counted twice after ADD COLUMN

- **Found by:** a model tester of the storage.
- **How it showed:** With `dedup=content` an access log was stored again; with a key or a sequence it got 409.
- **Cause:** The digest covered the parsed records, which depend on the columns.
- **Fix:** An identity also has a digest of the body and its options, and either digest makes a duplicate. Before a worker refuses a body, it asks whether that request is stored, since a new column can make it invalid.
- **Test:** `TestRetryAfterAddColumnIsDuplicate`, `TestEqualRequestOrEqualRecordsAreDuplicates`.
- **Cost:** 8 bytes per key or sequence, and two records instead of one per content digest. A refusal takes two more reads of the catalog.
