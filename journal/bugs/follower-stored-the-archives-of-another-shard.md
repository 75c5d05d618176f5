# A follower that returned to its shard stored the archives of another one

- **Found by:** a model tester.
- **How it showed:** 400 records for 300 lines, after `--shard w0`, `w1` and `w0` with compression or copytruncate.
- **Cause:** A new file of a followed log was looked up in other shards only by its file ID, which an archive does not keep.
- **Fix:** It is also looked up by its first row among the loads of its log. Such a file is a gap.
- **Test:** `TestScripts`, "a follower that returns to its shard does not store the archives of another shard".
- **Cost:** One read of the catalog for each new file of a follower with a shard.
