# The status omitted dropped tables

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `status` showed no repair while a dropped table had one copy. After the next disk replacement, `undrop` restored a table without data.
- **Cause:** The status counted only live tables.
- **Fix:** It also counts restorable ones, and marks their unavailable ranges as dropped. The metrics and the console use the same counts.
- **Test:** `TestStatusCountsTheExtentsOfARestorableTable`.
- **Cost:** None.
