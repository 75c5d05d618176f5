# A pipe's second skip wrote a malformed digest

- **Found by:** a model tester. No release has the bug.
- **How it showed:** After two restores and an added column, a followed pipe of 110 MB exited with `load digest is malformed`, and so did `--replace` of its copy.
- **Cause:** The clone of the released prefix shared its array of checkpoints, which the first skip then overwrote with later offsets.
- **Fix:** `prefix.clone` copies the checkpoints.
- **Test:** `TestExtendingAClonedPrefixLeavesItsOriginalUnchanged`.
- **Cost:** A copy of at most 112 checkpoints.
