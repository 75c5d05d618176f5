# A Parquet FLOAT got spurious digits in a numeric column

- **Found by:** a model tester of reports.
- **How it showed:** 2.675 was stored as 2.674999952316284, and as 2.67 in `numeric(10, 2)`. The DECIMAL 1.50 became 1.5.
- **Cause:** Each value is formatted once, as the text of its 64-bit value, whichever column it fills.
- **Fix:** A numeric or text column converts that text back to the shortest digits of the FLOAT, and a numeric one to the DECIMAL's scale. The formatted text itself is unchanged: the hash of a record covers it, so a copy of a file that 0.4.0 loaded would no longer have been recognized.
- **Test:** `TestParquetNumberKeepsItsDigitsInANumericColumn`.
- **Cost:** One more conversion and allocation for each such value. A large integer gets its shortest digits too, so the FLOAT 1073741824 is 1073741800 there, as its CSV export would be. A model tester objected; one rule for all values was kept, and `bigint` has the exact value.
