# A pipe's load claimed text that it had skipped

- **Found by:** a model tester, in the unreleased code that bounds a pipe's temporary file.
- **How it showed:** A restore lost 10,322 of a pipe's 30,000 lines, and the pipe listed a gap. A complete copy was then "already stored", also with `--replace`, so the advised `loads --accept` hid the loss.
- **Cause:** The commit that skipped to the pipe's tail had the offset and the digest of all the text, and nothing recorded the skipped range.
- **Fix:** That commit adds a tag with the range. Another input that reaches the range is refused with its byte numbers, or replaces the load with `--replace`. See [the tail of a pipe](../pipe-tail.md).
- **Test:** `TestCopyOfAPipeWithSkippedTextIsRefusedOrReplacesItsLoad`
- **Cost:** One tag per skipped range. A writer that repeats the whole stream no longer continues such a load.
