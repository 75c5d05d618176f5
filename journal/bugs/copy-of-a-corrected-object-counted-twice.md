# The copy of a corrected object counted twice

- **Found by:** a model tester.
- **How it showed:** After `--replace` of one line, the next listing stored the accepted copy: 200 rows for 100 requests.
- **Cause:** [The swap lists each copy again](accepted-copy-was-lost-with-its-original.md), and the loader compared only whole content. That suits a rotation, but not a correction.
- **Fix:** The swap puts the ID of the replacement into the tag of the copy. The copy stays refused if the two share a row, or the times of one contain those of the other. Refusing every such copy was rejected, because each rotation of a synchronized log would need a command.
- **Test:** `TestScenarios/corrected_original` and `corrected_times`.
- **Cost:** Two reads of the catalog and one comparison of rows in each attempt to load such a copy. Other objects have none.
