# The known copy of a replaced price list was stored beside the new version

- **Found by:** a model tester.
- **How it showed:** After `--replace`, a load of both paths gave 20 rows for 10 products.
- **Cause:** A replacement inherited no path of the replaced load, so that [`--replace` at a copy's path](replace-at-the-path-of-a-copy-deleted-the-original.md) could not select it.
- **Fix:** It inherits the paths with the kind of tag that refuses a file, and never selects a load for `--replace`.
- **Test:** `testdata/path_version.txt` in `internal/ingest/loader`.
- **Cost:** A copy that is meant to be stored beside the replacement needs `--as-new`.
