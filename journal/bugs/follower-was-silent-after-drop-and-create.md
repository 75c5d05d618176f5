# A follower did not name the files that it omitted after DROP and CREATE

- **Found by:** A model tester of the loader.
- **How it showed:** The new table got the live file but none of the rotated ones, and the running follower printed nothing.
- **Cause:** Only the first poll reported omitted files.
- **Fix:** The check for a rollback also compares the table's ID, and names each rotated file whose load was in another table.
- **Test:** `TestFollowerNamesTheRotatedFilesThatANewTableLacks`
- **Cost:** One catalog read every 10 s.
