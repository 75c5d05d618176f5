# Open: under another shard, a copy that is edited at both ends can count twice

- **Found by:** a model developer.
- **How it showed:** It is stored again if it is also edited in between, or if both files are loaded at once. Without times, any copy that is edited at both ends is.
- **Cause:** Two shards may share lines, so only a whole arrangement proves a copy, and they take no claims against each other.
- **Fix:** None. [The attempts](../equal-content.md#shards) cover a copy with one equal end or an equal interior. Any wider rule needs a count of common lines, or refuses sites that share health checks.
- **Further options, rejected by reasoning:** Refusing a file whose lines are a subset of a load's needs no count, but an idle server's health checks are such a subset of a busy server's log. Comparing again after the last commit would notice the concurrent copy only once it is stored, and would double the comparisons of every load with a shard.
- **Test:** `TestCopyThatIsEditedAtBothEndsIsRefusedUnderAnotherShard`, an expected failure.
- **Cost:** None.
