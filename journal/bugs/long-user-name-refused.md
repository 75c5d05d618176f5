# A user name full of separators was a bad record

- **Found by:** a model tester of the loader's fixes.
- **How it showed:** A Basic user name of 300 times ` [` stopped a follower with `--log-format combined`. The search for ambiguous matches had lowered that number from about 500.
- **Cause:** Each `[` began a time that could reach to the next quote, and the work of one line had a fixed bound.
- **Fix:** A time has at most 128 bytes, and the bound grows with a line of up to 64 KiB.
- **Test:** `TestUnambiguousLinesAreNotRefused`.
- **Cost:** None.
