# Open: a retracted object is loaded again under a new key

- **Found by:** a model tester.
- **How it showed:** After a rename, the next listing stores its records again, without a notice.
- **Cause:** The catalog finds a retracted load only by its ID, which has the key.
- **Fix:** None yet. It needs an index of the retracted loads by content, which also tells them from replaced ones. Without that distinction, [the copy of a replaced object](accepted-copy-was-lost-with-its-original.md) would be lost again.
- **Test:** `TestRetractedObjectStaysOutAfterARename`, an expected failure.
- **Cost:** None.
