# One stray message fixed a partition's format

- **Found by:** a model tester.
- **How it showed:** After a first message `{}`, 200 valid lines of an access log were quarantined.
- **Cause:** The dialect was final after one row.
- **Fix:** The position counts by how many records its dialect leads. The partition's first 32 records vote, also across fetches: those that are rejects are parsed in their own dialect, whose rows count against it. A first version let every record vote until one dialect led by 32, so 60 stray messages after 20 lines took the partition over for good.
- **Test:** `TestStrayFirstMessageDoesNotFixTheDialect`, `TestOnlyTheFirstRecordsOfAPartitionVoteOnItsDialect`.
- **Cost:** A second parse of the first batches that have rejects.
- **Open:** A stray message that is fetched before the majority exists is stored, but one in the same fetch is quarantined (`TestStrayFirstMessageHasOneOutcomeInAnyFetch`). Waiting for 32 records would stall a quiet partition. Deciding after each message would always store it, and would check the mapped fields against one message. `--format` avoids the vote.
- **Attempts:** None is recorded for the open case. There was no time for one before release 0.5.0.
