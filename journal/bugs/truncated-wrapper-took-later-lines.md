# A truncated wrapper took the later lines of its batch

- **Found by:** a model developer, from a tester's lead.
- **How it showed:** A line `{"records":[{...},` was a reject alone. Before a line with a whole wrapper it gave its first elements as rows, and nothing showed the truncation.
- **Cause:** The brackets between elements were skipped without being counted, and the last line closed the body.
- **Fix:** Each wrapper of a body must be closed. Otherwise NDJSON is read as lines, and JSON gets 400. Damaged lines that together are balanced are still read as one wrapper, like [any value that spans lines](array-line-was-one-reject.md).
- **Test:** `TestTruncatedWrapperHasOneOutcomeInAnyBody`.
- **Cost:** One more pass over a body of wrappers: 1.2 of 9.8 ms for 1 MB.
