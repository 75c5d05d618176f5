# An export of joined groups omitted rows between pages

- **Found by:** a model tester.
- **How it showed:** Groups were joined with a lookup that has several rows for a key, and ordered by a key and an aggregate. The export lacked 40 of 370,331 rows, with exit status 0.
- **Cause:** A cursor continues strictly after the last row of a page, in an order that was completed by the group keys. The join repeats each group, so that order had ties.
- **Fix:** The order ends with the index of the matched row. Each page also reads one more row, and the export fails if that ties with the last one.
- **Test:** `TestCursorKeepsEveryRowOfAJoinedGroup`, `TestCursorRefusesToEndAPageBetweenEqualKeys`, `TestEveryPlanGivesTheSameAnswer`.
- **Cost:** One row for each page of a cursor.
