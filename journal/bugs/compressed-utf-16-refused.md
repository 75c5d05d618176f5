# UTF-16 inside gzip or zstd was refused

- **Found by:** a model tester of the loader, as a lead.
- **Symptom:** `ingest` failed with "the input is UTF-16, expected UTF-8", although it infers both encodings.
- **Cause:** Only the file's first bytes chose the decoder.
- **Fix:** The decompressed content is checked for a byte-order mark too. A file's identity is that of its UTF-8 text, so the archive of a loaded UTF-16 file adds nothing. Both earlier releases refused such archives, so no load changes its identity.
- **Test:** `TestCompressedUTF16HasTheIdentityOfItsText`
