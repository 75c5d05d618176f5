# A bad first line failed a whole request despite quarantine

- **Found by:** a model tester.
- **How it showed:** A batch that began with `[notice]` got 400, and syslog-ng repeated it forever. A line over 1 MiB, or a first line that began like UTF-16 or gzip, did the same.
- **Cause:** The first line chose between lines, an array and objects that span lines, even for declared NDJSON.
- **Fix:** A body that fails in the shape of its first line is read as lines. A long line of a request or a message is a reject. With quarantine, a body is refused as UTF-16 or as compressed only if it really is. [Batching](../batching-independence.md) lists the other rules that looked at a whole body.
- **Test:** `TestResultOfALogIsIndependentOfItsBatching`, `TestDamagedLinesFailNoBodyAndIgnoreItsOtherLines`, `TestBadFirstLineDoesNotChooseTheShapeOfJSON`.
- **Cost:** A body with a bad record is parsed twice if its first line begins an array, a wrapper or an indented object.
