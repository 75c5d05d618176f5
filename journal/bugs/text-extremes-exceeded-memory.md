# The minimums and maximums of long texts exceeded the memory

- **Found by:** the [check of the limits](../limits-check.md).
- **How it showed:** 20 times `max(url || n)` for 600 groups of URLs of 60 KB had 219 MiB unreserved with `--memory 256MiB`.
- **Cause:** A table of groups counted its keys and the fixed size of its states.
- **Fix:** It also counts the texts that the states refer to.
- **Test:** `TestTextExtremesCountTowardTheMemoryOfATable`.
- **Cost:** Two passes over the states of a group, only in a table with such an aggregate.
