# A follower read the hole of a file in every poll

- **Found by:** a model tester.
- **How it showed:** With a leading hole of 1 GiB, as copytruncate leaves for a writer without `O_APPEND`, an idle follower read 5 GiB in 10 s.
- **Cause:** Each poll searched for the first byte that is not NUL from offset 0.
- **Fix:** The search starts at `SEEK_DATA`. A cached offset was not chosen, because nothing shows cheaply that a truncation has not outdated it. A file system without `SEEK_DATA` still has the cost.
- **Test:** `TestHoleOfAFollowedFileIsReadAtMostOnce`
- **Cost:** One read of a byte for each search.
