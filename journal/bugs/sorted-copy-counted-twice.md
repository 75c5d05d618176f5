# A sorted copy was counted twice

- **Found by:** a model tester of the loader.
- **Symptom:** A sorted CSV was stored again if its rows began with `#`, were short, or were often repeated.
- **Cause:** The sample left such records out, because unrelated files share them.
- **Fix:** CSV has no comments, and a load stores the sum of all its record hashes. A follower stores none, because each commit would rewrite its tags. Cost: loading a file again reads it twice if its load has no sum.
- **Test:** `TestSortedCopyIsRefusedWhateverItsRecords` in `internal/ingest/loader`.
