# A file counted twice under another `--shard`

- **Found by:** a model tester.
- **How it showed:** 1,000 records became 2,000, and `--replace` then left both versions.
- **Cause:** The shard is part of a load's ID, and the catalog exempts two named shards from comparison.
- **Fix:** A file is refused if a load of another shard has its content, its first two records or its last two. See [equal content](../equal-content.md).
- **Test:** `TestScripts`, "a copy, a grown file and a correction are refused under another shard" and the scenarios after it.
- **Cost:** Two catalog reads for each new file with `--shard`, and one more scan of its records if another shard has a load of its first second. Two concurrent copies that differ in their first record are not ordered.
