# A JSON file that was indented again with tabs counted twice

- **Found by:** a model tester of the loader.
- **Symptom:** 2,000 rows instead of 1,000.
- **Cause:** The sample read each tab as a delimiter.
- **Fix:** It omits the tabs of a record whose format is JSON.
- **Test:** `TestJSONCopyThatIsIndentedWithTabsIsRefused`, `TestCSVCopyOfTabSeparatedRowsInBracesIsRefused`
- **Failed attempt:** Omitting the tabs of any record in braces made the CSV copy of such a TSV file count twice.
