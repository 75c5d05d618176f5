# An object with other line terminators doubled a file that it extends

- **Found by:** a model tester. 0.4.0 has the bug too.
- **How it showed:** After a file of 300 lines, an object with those lines and one more, in CRLF, gave 601 rows.
- **Cause:** The bytes differ, and the comparison of rows tested only whether the load has all of the object's.
- **Fix:** An object that has the first row and every other row of a file's load is refused too.
- **Test:** `TestObjectThatHasEveryRowOfAFileIsRefusedInAnyEncoding`.
- **Cost:** None; the same count decides.
