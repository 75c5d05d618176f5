# The copy of an object counted twice if its line terminators differed

- **Found by:** a model developer, by reading.
- **How it showed:** A copy with CRLF, a byte-order mark or no final line feed was stored beside its original.
- **Cause:** The tag of the content was a hash of the bytes of the text.
- **Fix:** It is a hash of the lines that are not empty. A file has only the hash of its bytes, so an object is compared with the rows of each file that has its first row in any of these encodings.
  A model tester found that the first version ended a line at the end of each chunk, so the CRLF copy of a JSON array of over 8 MiB still counted twice. The hash now continues a line across chunks (`TestLineHashIsIndependentOfChunksAndTerminators`).
- **Open:** 0.4.0 recorded only a hash of an object's bytes. In a table of such a release, each new object is therefore hashed in four more encodings, with and without a final terminator. That cannot reproduce an original with mixed terminators, or with CR alone (`TestCopyOfAnObjectOfRelease040IsRefusedWithOtherLineTerminators`). A file whose first row follows comments is now found like any other.
- **Test:** `checkCopyWithOtherLineTerminators` and `checkCopyOfFileWithOtherLineTerminators` in package `bucket`.
- **Cost:** Four more SHA-256 passes for an object in a table from before 0.5.0. A second hash in the pass that precedes the upload; see [equal content](../equal-content.md#retracted-objects-and-line-terminators).
