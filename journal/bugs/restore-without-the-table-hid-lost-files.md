# A restore that lost a follower's table listed no gap

- **Found by:** a model tester. 0.4.0 listed the gap, because its new table got the lost one's sequential ID.
- **How it showed:** After a restore from before the table's creation, the new table had 200 of 300 rows, since rotation had deleted one file. `loads --check` exited with 0.
- **Cause:** Any new table ID was taken for a deliberate `DROP TABLE`, after which the follower forgets its offsets.
- **Fix:** The loader records the catalog's last restore with each table ID that it sees. A new ID after a later restore is a rollback.
- **Wrong guess:** A follower also forgets its offsets if a table is created on the empty cluster before the restore. Keeping them was built and removed: the restored position mark already lists the deleted file.
- **Test:** `TestScripts`, the scenarios of `lost_table.txt`.
- **Cost:** A table that is dropped and created again before the follower's first check after a restore, which takes up to 10 s, also gets a gap for deleted files.
