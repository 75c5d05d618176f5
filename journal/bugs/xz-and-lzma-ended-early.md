# A cut xz archive and a concatenated lzma archive loaded in part

- **Found by:** a model tester.
- **How it showed:** 20,000 of 40,000 records were stored with exit status 0.
- **Cause:** The xz decoder returns `io.EOF` where a block header is missing, and the lzma decoder after its first stream.
- **Fix:** An xz file must end with a valid footer and padding. Every lzma stream is decoded.
- **Test:** `TestArchiveDecodesWholeOrFailsAtEveryLength` cuts two streams of each of the six formats at every length. The other four formats were right.
- **Cost:** None.
