# `--replace` did nothing for records that a shorter retention had quarantined

- **Found by:** a model tester of the loader.
- **How it showed:** After a change from 30 to 90 days, `ingest --replace --on-error quarantine` printed `0 new records, 500 already stored` for a file of 1,000 valid records.
- **Cause:** A load with equal content and options is continued, and the options omit the cutoff.
- **Fix:** After it has continued a load with quarantine, `--replace` counts the rows that the file gives now, and replaces the load if that has fewer. The cutoff moves with the clock, so in the options it would make an interrupted replacement start again.
- **Test:** `TestReplacementStoresTheRejectsThatALongerRetentionAccepts`.
- **Cost:** A repeated `--replace` with quarantine parses the file once more.
- **Second fix:** A model reproduced that the counts hide the difference if a load grew under two retentions, and at least as many of its stored records have expired since as have become valid. A load now has a tag with the newest time that it has quarantined as expired, and `--replace` replaces it once the table accepts that time (`TestReplacementStoresValidRejectsAfterStoredRecordsHaveExpired`). A load of an earlier release is always replaced.
- **Its cost:** A chunk that raises that time is not uploaded concurrently, because only a serial commit can change the tags (`TestExpiredTagCoversTheMiddleChunksOfAnInterruptedLoad`).
