# `bench` took a failed scrape of a worker's metrics for zero

- **Found by:** A model tester of the tests, who ran the commands of `TestQueryMemoryDoesNotGrowWithTheKeyCount` while pausing their processes.
- **Symptom:** The queries started while a worker was merging or building summaries, and its memory grew by up to 389 MB. Or the reported growth included the page cache.
- **Cause:** `waitForCompaction` and `listCachedBytes` scraped once, and a worker that stalled during the scrape appeared to have no pending work and no cache.
- **Fix:** Both repeat a failed scrape for `--retry-timeout`.
- **Tests:** `TestFailedScrapeDoesNotEndTheWaitForCompaction`, `TestFailedScrapeDoesNotHideThePageCache`.
- **Cost:** With a worker down, each wait for compaction takes `--retry-timeout`, 30 s by default.
