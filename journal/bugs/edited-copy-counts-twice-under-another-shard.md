# Open: under another shard, a copy that is edited at both ends can count twice

- **Found by:** a model developer.
- **How it showed:** It is stored again if it is also edited in between, or if both files are loaded at once. Without times, any copy that is edited at both ends is.
- **Cause:** Two shards may share lines, so only a whole arrangement proves a copy, and they take no claims against each other.
- **Fix:** None. [The attempts](../equal-content.md#shards) cover a copy with one equal end or an equal interior. Any wider rule needs a count of common lines, or refuses sites that share health checks.
- **Test:** `TestCopyThatIsEditedAtBothEndsIsRefusedUnderAnotherShard`, an expected failure.
- **Cost:** None.
