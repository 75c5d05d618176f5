# An export refused a large partition in the order of its row number

- **Found by:** A model tester of SQL and the console.
- **How it showed:** `ORDER BY customer, row_index` was refused for a customer with over 100,000 records if `row_index` was the `row_number` itself.
- **Cause:** Only sort keys that a record determines divided a partition.
- **Fix:** An ascending `row_number` or `rank` after the partition's keys divides it by the order of that window.
- **Test:** `TestWindowPartitionsMayExceedAPage`.
- **Cost:** None.
