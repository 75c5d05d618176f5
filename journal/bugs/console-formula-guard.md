# The console's CSV did not guard a formula after a space

- **Found by:** a model tester of the console.
- **How it showed:** A text with a space or a line break before `=` got no apostrophe.
- **Cause:** The browser had a narrower rule than the commands.
- **Fix:** It has the same rule, for the same types.
- **Test:** `TestSparseChartsAndWideTablesAreReadable`.
- **Cost:** None.
