# `--replace` at the path of a copy deleted the records of the original

- **Found by:** a model tester.
- **How it showed:** `latest.csv` was first a copy of `january.csv`, and then had February. `--replace` swapped out January. An unchanged export was also refused as shortened once a longer one had extended its load.
- **Cause:** A load had one kind of tag for every path at which it was found, and kept all of them when it grew or was replaced.
- **Fix:** The tag tells whether the load was stored from the path, or the path had a whole copy, or only a beginning. Each kind refuses a changed file. Only the first lets `--replace` choose the load, and only the first two refuse a shorter file. A replacement [inherits them as the last kind](copy-of-a-replaced-price-list-was-stored.md).
- **Test:** `testdata/path_version.txt` in `internal/ingest/loader`.
- **Cost:** A price list that was moved after its load needs `--replace-load` once.
