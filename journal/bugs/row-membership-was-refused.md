# A row membership with 99,000 pairs was refused

- **Found by:** a model tester, after [its alternatives were reserved](expanded-columns-exceeded-memory.md).
- **How it showed:** `(ip, status) IN (SELECT g, 200 ...)` got 413 on a coordinator with `--memory 512MiB`, which had answered it with 342 MiB.
- **Cause:** Each alternative reserved seven nodes, of which two were stored columns that no rewrite copies. There was also one alternative for each value of the first field, however few the second had.
- **Fix:** Only computed fields are charged. The fields are tested in the order of their distinct counts, unless one can fail.
- **Test:** `TestRowMembershipReservesItsNodes`.
- **Cost:** One hash table for each field. 99,000 pairs that differ in both fields reserve 85 MiB. Their nodes take 70 MiB, and the planning of their predicate raises the live heap to between 139 and 165 MiB for a short time.
