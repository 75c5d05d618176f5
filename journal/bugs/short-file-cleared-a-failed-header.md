# Three unrelated records cleared a file of 1,000 that had failed in its header

- **Found by:** a model tester.
- **How it showed:** The check before billing passed after the next export at that path.
- **Cause:** The failed attempt recorded its times, but not its length or its number of records.
- **Fix:** It records both. A table without times counts the records by its first column.
- **Test:** `TestScripts`, "other records with equal times do not clear a file that has failed in its header" and the scenario after it.
- **Cost:** None.
