# A copied or renamed object counted twice

- **Found by:** a model tester.
- **How it showed:** Two objects of 1,000 records and one copy gave 3,000.
- **Cause:** Only the loads of one key were considered.
- **Fix:** The load of an object has a tag with a digest of its text, source and partition. A copy is refused and listed. See [equal content](../equal-content.md).
- **Test:** `TestScenarios` of package `bucket`: `copies`, `concurrent_copy`, `earlier_copy`, `file_copy`
- **Cost:** An object is decoded once more, and takes one more catalog read: 3 to 25% more time.
