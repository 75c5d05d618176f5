# A stored ID was stored again if its body also had a bad copy

- **Found by:** a model developer, from one failure of `TestRecordIDsMeetOtherOperations`. No release has the bug.
- **How it showed:** The retry of a body with a bad record and its correction sometimes stored the correction again, or quarantined the bad record again.
- **Cause:** Since corrections are stored, a lookup can have one ID twice. The replica kept one index for each dictionary code, and the order of a map chose which.
- **Fix:** It keeps all indexes of a code.
- **Test:** `TestBadAndValidCopyOfAStoredIDInOneBodyAreBothDuplicates`.
- **Cost:** One small allocation for each ID that is found.
