# A file and its edited copy in one command were both loaded

- **Found by:** a model tester of the loader.
- **How it showed:** A CSV and its copy with CRLF gave 2,000 records instead of 1,000 and a refusal.
- **Cause:** The search for similar loads was a read before the parse.
- **Fix:** A load's first records name the tags that the search found on no load, and the catalog refuses the commit if one has them by then.
- **Test:** `TestCopyThatIsCommittedConcurrentlyIsRefused`, `TestCommitChecksAbsentTags`.
- **Cost:** About 25 index lookups in a load's first commit.
