# The copy of an object counted twice if its line terminators differed

- **Found by:** a model developer, by reading.
- **How it showed:** A copy with CRLF, a byte-order mark or no final line feed was stored beside its original.
- **Cause:** The tag of the content was a hash of the bytes of the text.
- **Fix:** It is a hash of the lines that are not empty. An object of 0.4.0 and a file have only the hash of their bytes, so only exact copies of those are found.
- **Test:** `checkCopyWithOtherLineTerminators` in package `bucket`.
- **Cost:** A second hash in the pass that precedes the upload; see [equal content](../equal-content.md#retracted-objects-and-line-terminators).
