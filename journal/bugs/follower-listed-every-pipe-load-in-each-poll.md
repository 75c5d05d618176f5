# A follower fetched the loads of all pipes of its source in each poll

- **Found by:** a model tester. No release has the bug.
- **How it showed:** Beside 3,000 finished pipes, a follower read 31.5 MB in 20 s instead of 0.45 MB, until its first rotation.
- **Cause:** [The comparison with pipes that have skipped text](grown-extract-doubles-the-tail-of-a-pipe.md) selected those in the client.
- **Fix:** Such a load has a tag of its source, which the follower searches for.
- **Test:** `TestFollowerDoesNotListTheLoadsOfEveryPipe`.
- **Cost:** One tag for such a load.
