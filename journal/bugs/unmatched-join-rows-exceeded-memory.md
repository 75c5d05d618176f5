# The unmatched rows of a join exceeded the memory

- **Found by:** a model tester.
- **How it showed:** A `FULL JOIN` of one row of 201 columns with 400,000 rows passed 1.5 GiB with `--memory 1GiB`.
- **Cause:** The loop over the unmatched right rows reserved nothing, and the matches of one left row were reserved after their allocation.
- **Fix:** One function appends every joined row, after it has reserved it and checked the context.
- **Test:** `TestUnmatchedRightRowsOfAJoinAreReserved`.
- **Cost:** A check of the context for each joined row.
