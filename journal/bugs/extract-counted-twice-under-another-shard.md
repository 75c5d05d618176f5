# An extract, or a concurrent copy, counted twice under another shard

- **Found by:** a model developer.
- **How it showed:** A file without the first and last records of a loaded one was stored again. So was one without the first, while its original was still being stored.
- **Cause:** Only the first two and the last two lines were compared, and the last only once they were stored.
- **Fix:** A load has a tag of its file's last two lines from its first commit on. A new file is also refused if it has exactly a load's rows inside their common times, and more than one of its lines.
- **Test:** `TestScripts`, "of two concurrent copies with different first records" and the scenarios after it.
- **Cost:** One read of the catalog for each file with a shard, and the comparison of rows if other shards have its times. Two idle sites with only equal health checks in their common times need their own sources.
