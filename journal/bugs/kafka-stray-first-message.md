# One stray message fixed a partition's format

- **Found by:** a model tester.
- **How it showed:** After a first message `{}`, 200 valid lines of an access log were quarantined.
- **Cause:** The dialect was final after one row.
- **Fix:** The position counts by how many records its dialect leads. Until that is 32, a batch with rejects is also parsed in its own dialect, whose rows count against it.
- **Test:** `TestStrayFirstMessageDoesNotFixTheDialect`.
- **Cost:** A second parse of the first batches that have rejects.
