# Hung copies were noticed two per timeout

- **Found by:** a model tester, on real processes.
- **How it showed:** Reads of all segments of a worker hung while its probe file passed. After 130 s its draining partner still had 22 of 30 extents, and `status` showed none as under-replicated.
- **Cause:** A hung read marked only its own copy, and two verifications run at a time.
- **Fix:** After each newly hung copy, the store reads the first, middle and last 64 bytes of each file of the others. A copy's check starts once one of the two previous checks has passed, so the timeouts overlap.
  If the first one that it tries, or two in a row, hang, it marks all that remain.
- **Rejected:** Marking all after any second hang, because two bad files would cost every copy. Reading all at once, which blocks a thread per copy if all hang. Reading whole files, which takes hours on a full disk.
  The first fix read only headers, one copy at a time: 70 s after the first timeout it had found 3 of 4 copies that alternate with readable ones, and 1 of 8 whose headers are readable.
- **Test:** `TestHungReadMakesTheStoreCheckItsOtherCopies`, `TestHungCopiesBetweenReadableOnesAreFoundTogether` and `TestHungCopiesWithReadableHeadersAreFoundTogether`.
- **Cost:** Three uncached reads per file, and the loss of its page cache, after each hung copy. Readable copies that follow two hung ones count as damaged until they are repaired.
  A hang in other bytes of a file is found by the query, verification or scrub that reads them, like any other damage.
