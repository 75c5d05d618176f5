# The copy of an object counted twice if its line terminators differed

- **Found by:** a model developer, by reading.
- **How it showed:** A copy with CRLF, a byte-order mark or no final line feed was stored beside its original.
- **Cause:** The tag of the content was a hash of the bytes of the text.
- **Fix:** It is a hash of the lines that are not empty. A file has only the hash of its bytes, so an object is compared with the rows of each file that has its first row in any of these encodings.
  A model tester found that the first version ended a line at the end of each chunk, so the CRLF copy of a JSON array of over 8 MiB still counted twice. The hash now continues a line across chunks (`TestLineHashIsIndependentOfChunksAndTerminators`).
- **Open:** 0.4.0 recorded only a hash of an object's bytes. In a table of such a release, each new object is therefore hashed in six more encodings (LF, CRLF and CR, with and without a byte-order mark), with and without a final terminator. That cannot reproduce an original with mixed terminators (`TestCopyOfAnObjectOfRelease040IsRefusedWithOtherLineTerminators`). A file whose first row follows comments is now found like any other.
- **Why mixed terminators stay:** A text of n lines has 2^n such spellings, so no set of hashes covers them. Comparing rows was rejected by reasoning and not built: the load of such an object has no exact times, so only its record count selects candidates, and a producer that cuts objects by count would make each new object read every old one.
- **Test:** `checkCopyWithOtherLineTerminators` and `checkCopyOfFileWithOtherLineTerminators` in package `bucket`.
- **Cost:** Six more SHA-256 passes for an object in a table from before 0.5.0, which take 8.4 ms of CPU time per MB. The first four took 8.2 ms while each converted the text itself. A second hash in the pass that precedes the upload; see [equal content](../equal-content.md#retracted-objects-and-line-terminators).
