# A restore kept choosing a failing worker

- **Found by:** A model tester of the core.
- **How it showed:** One of four workers could not reach S3. The restore failed, although the others would have been 56% full.
- **Cause:** A regression of the [50% limit](restore-filled-a-small-disk.md), which sent every pending copy to the empty disk. The fallback needed 15 rounds, but slow failures reached the timeout after 4.
- **Fix:** The timeout itself triggers the fallback, which gets 4 more rounds. It excludes the processes whose latest fetch failed, unless no plan exists without them.
- **Test:** `TestRestoreKeepsTheFillLimitWithoutAFailingWorker`.
- **Cost:** The restore first stalls for 15 s and 4 rounds. The reported case took 33 s in one run, against 15 s without the 50% limit.
