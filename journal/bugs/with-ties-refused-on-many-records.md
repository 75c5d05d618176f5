# `WITH TIES` was refused on over 100,000 records

- **Found by:** a model tester of SQL and exports.
- **Symptom:** `ORDER BY size FETCH FIRST 3 ROWS WITH TIES` gave `too_large` although its result had few rows.
- **Cause:** It is planned as a `rank()` over all records, which one node had to hold.
- **Fix:** A subquery finds the sort keys of the n-th record, and the scan omits the records after them. `rank() <= n` without a partition gains too.
- **Test:** `TestWithTiesReadsOnlyTheLeadingRecords`, and `tied_leading_records.sql` against PostgreSQL.
- **Cost:** A second scan, which counts among the 32 subqueries.
