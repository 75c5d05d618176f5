# A dead disk counted as a copy

- **Found by:** a model tester of the storage.
- **How it showed:** A worker whose disk returned EIO for everything stayed `up`, and its copies were not replaced.
- **Cause:** Only a cold read or the daily scrub touched the disk, and a failed write counted as a full disk.
- **Fix:** A worker writes, syncs and reads back a file every 10 s, and a second after an error. While that fails or hangs, it takes no copies, and reports each copy with an unreadable header as damaged. A second goroutine sends those reports if the hung disk has blocked the reconciler.
- **Test:** `TestCopiesOfAFailedDiskAreReplacedWithoutARequest`, `TestCopiesOfAHungDiskAreReplacedWhileADeleteBlocksItsReconciler`, `TestDiskThatOnlyRefusesWritesKeepsItsCopies`.
- **Cost:** One fsync per worker every 10 s. Probing with a data file was rejected, because an uncached read evicts that file from the operating system's cache.
