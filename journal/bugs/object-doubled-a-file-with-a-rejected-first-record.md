# An object doubled a file whose first record had been rejected

- **Found by:** a model tester. In 0.4.0 every such object counts twice.
- **How it showed:** 0.4.0 quarantined a file's first line, which is valid now. The same text as an object gave 599 rows for 300 requests.
- **Cause:** An object searched for files only by their first stored row, which depends on the parser and the columns.
- **Fix:** It also searches by the first record, unless that gives no row now, and by the text up to its second row in each encoding.
- **Open:** Two or more such rows after a banner, or with other terminators, hide the file (`TestObjectIsRefusedIfItsFileWasLoadedWithoutItsFirstTwoRows`). Each further row needs six more tags, and a search by the banner returns every file of the log for each object. There was no time to try either. A first line of two JSON objects counts as two rows if the object ends its lines with CR alone.
- **Test:** `TestObjectIsRefusedIfItsFileWasLoadedWithoutItsFirstRecord`, `TestObjectIsRefusedIfItsFileEndsItsLinesWithCR`.
- **Cost:** Nine more tags in an existing request.
