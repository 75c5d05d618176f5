# A Parquet export could not continue on a worker with other memory

- **Found by:** a model tester of the clients.
- **Symptom:** After its worker was killed, the export failed with "another worker wrote the file differently".
- **Cause:** Row groups and data pages ended where the export's pages did, whose size follows `--memory`. The order of groups also depended on the pages if their first key could not be split.
- **Fix:** The file depends only on the rows. Row groups start at 2 MiB and grow by 16 KiB each, since a file has at most 32,767. Groups always have the order of the same query.
- **Test:** `TestParquetBytesDependOnlyOnTheRows`, `TestPagesAddUpToTheResult`.
- **Cost:** Large workers write smaller row groups than before, and the library is called once for each cell.
