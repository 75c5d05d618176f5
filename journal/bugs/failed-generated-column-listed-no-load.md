# A record for which a generated column failed left its load complete

- **Found by:** a model tester of the loader.
- **How it showed:** `ingest` exited with 1 for a division by zero, but `loads` listed nothing while 100 of 200 rows were missing.
- **Cause:** `recordFailure` accepted only the loader's own parse errors, and a worker computes generated columns.
- **Fix:** That refusal of a worker lists the load as incomplete too.
- **Test:** `TestFailedGeneratedColumnListsAnIncompleteLoad`.
- **Cost:** The loader takes the record for valid. If nothing was stored, a corrected copy under another name leaves the load listed (`TestCopyClearsTheEmptyLoadOfAFailedGeneratedColumn`).
