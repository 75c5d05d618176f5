# A log whose URL determines another column never got a day file

- **Found by:** a model tester of storage.
- **How it showed:** Every build panicked with "a sort is nested in another", on both copies. Answers stayed right.
- **Cause:** The bounds are sorted from the totals per key, which were assumed to need no sort. A dependent column makes an unsorted table so small that it is the cheapest source. The random tests drew all columns independently.
- **Fix:** If both steps need a sort, the totals go through a scratch table. Forcing a sorted source instead would have read over six times the cells.
- **Test:** `TestProjectionsOfDependentColumnsEqualNaiveGrouping`.
- **Cost:** One more scratch table, only in builds that failed before.
