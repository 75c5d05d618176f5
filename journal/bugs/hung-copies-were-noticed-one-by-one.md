# Hung copies were noticed two per timeout

- **Found by:** a model tester, on real processes.
- **How it showed:** Reads of all segments of a worker hung while its probe file passed. After 130 s its draining partner still had 22 of 30 extents, and `status` showed none as under-replicated.
- **Cause:** A hung read marked only its own copy, and two verifications run at a time.
- **Fix:** After each newly hung copy, the store reads the headers of the others. If the first one that it tries, or two in a row, hang, it marks all that remain.
  Marking all after any second hang was rejected, because two bad files would cost every copy. Reading all at once would block a thread per copy.
- **Test:** `TestHungReadMakesTheStoreCheckItsOtherCopies`.
- **Cost:** One uncached read per file, and the loss of its page cache, after each hung copy. Readable copies that follow such a run count as damaged until they are repaired.
  Hung copies that alternate with readable ones still take 30 s each, and files whose headers are readable are still found only by their own reads.
- **Open:** `TestHungCopiesBetweenReadableOnesAreFoundTogether` and `TestHungCopiesWithReadableHeadersAreFoundTogether` expect those two failures. 70 s after the first timeout, 3 of 4 and 1 of 8 hung copies are reported. No fix was attempted.
