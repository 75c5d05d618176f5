# With quarantine, a corrupt archive stored records

- **Found by:** a model tester of the loader, as a lead; a model reproduced it.
- **How it showed:** A gzip file with a wrong checksum failed only after records had been stored.
- **Cause:** Quarantine uploads while it parses, and the checksum comes last.
- **Fix:** The pass that samples a file reads it to the end before the first upload.
- **Test:** `TestArchiveWithAWrongChecksumStoresNothingWithQuarantine`.
- **Cost:** An archive is decompressed twice. The readable part of a truncated one needs `zcat FILE | shardstat ingest -`.
