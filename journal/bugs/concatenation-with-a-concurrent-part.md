# The commit of a concatenation missed a part that was loaded concurrently

- **Found by:** a model.
- **Symptom:** A part that was committed between the concatenation's search and its first commit counted twice.
- **Cause:** The search uses up to 2,500 sampled hashes, but `absent_tags` had only the 20 that a load stores.
- **Fix:** It has 130. That narrows the bug, and [does not remove it](sample-misses-small-overlaps.md).
- **Test:** `TestConcatenationWithAConcurrentlyLoadedPartIsRefused`; `TestConcatenationWithASmallConcurrentlyLoadedPartIsRefused` is an expected failure.
- **Cost:** The first `Load-Range` header of a file with a million records and a source of 200 bytes has 6,437 bytes instead of 4,787.

Double counts among 40 parts of a file with 6,000 records, on the tests' in-memory cluster:

| Share of the part | 0.5% | 1% | 1.7% | 3% | 5% | 10% |
|---|---|---|---|---|---|---|
| Committed before the search | 0 | 0 | 0 | 0 | 0 | 0 |
| Between search and commit, 20 hashes | 33 | 30 | 26 | 20 | 10 | 2 |
| Between search and commit, 130 hashes | 18 | 7 | 4 | 1 | 0 | 0 |
| After the concatenation | 37 | 33 | 27 | 20 | 10 | 2 |
