# A changed price list was loaded beside the old one

- **Found by:** a model tester.
- **How it showed:** Every price in `prices.csv` changed. `ingest` without `--replace` stored both lists, and a later `--replace` reported success and kept both. The fix's tests also showed that `--replace` kept both after an attempt that had failed on a bad row.
- **Cause:** Only `--replace` of a new file, without a failed attempt, compared paths. Everything else needed a shared record.
- **Fix:** In a table without a time column, every new load that no follower makes is compared with the loads of its path. It needs `--replace` or `--as-new`. In a table with times, the error of `--replace` names the path's load instead of advising a plain load.
- **Test:** `internal/ingest/loader/testdata/path_version.txt`.
- **Cost:** One more listing for each new file of such a table. A job that writes further records to one path each day needs `--as-new`.
