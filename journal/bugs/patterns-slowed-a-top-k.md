# A top-k with many patterns timed out

- **Found by:** a model tester, after [the patterns were reserved](list-of-patterns-exceeded-memory.md).
- **How it showed:** The top 10 of 6.4 million URLs with 200 `NOT LIKE` patterns got 504 after 30 s with `--memory 256MiB`. It had taken 0.2 s.
- **Cause:** A top-k reserved a set of codes for each pattern and segment. After the refusal, the driver fell back to an exchange of all groups. Smaller lists filled the class while they waited for other nodes.
- **Fix:** If the sets exceed what a query should keep, up to 32 patterns of a list become one union with one set. Other scans do the same beyond their share, where they used to wait or fail.
  Reserving a set at its allocation would not help: a top-k asks each pattern whether it is decided, which allocates all of them.
  Dropping the sets after each step was not built, because merges and windows use a part's patterns on several cores.
- **Test:** `TestPatternsWhoseCodeSetsExceedTheMemoryAreMerged`, `TestMergedPatternsMatchTheSameRows`, `TestMatchesOfManyPatternsAreReserved`.
- **Cost:** A union does not use the term index. 400 patterns take 0.04 s and 151 MiB. Patterns that are in no list of `NOT LIKE ... AND` or `LIKE ... OR` still need a set each.
