# A grown file repeated the load of another shard

- **Found by:** a model tester.
- **How it showed:** A table had 300 rows for 200 lines, because the new lines of a file had been loaded under another `--shard`.
- **Cause:** Only a file without a load was compared with the ends and interiors of other shards.
- **Fix:** The unstored part of a grown or resumed file is compared like a new file.
- **Test:** `testdata/continuation.txt` in `internal/ingest/loader`.
- **Cost:** Such a part has the comparison of a new file. [Concurrent loads](edited-copy-counts-twice-under-another-shard.md) remain open.
