# A repaired copy was marked as damaged again

- **Found by:** `TestTwoCopiesWithDamagedDictionariesRepairEachOther`, which failed in about 1 run of 100 to 400.
- **How it showed:** `Repair` succeeded, and `Seal` then failed with "copy of extent 7 is corrupt or short: it has 24 of 24 batches". No record was lost: the files were intact, but the copy did not count until another repair.
- **Cause:** The other copy's `ListFiles` verified the damaged dictionary by name. The local repair finished after those reads, and the failure was then reported to the intact file that had taken the name. The scrubber did the same to segments. Readers tested whether their file was still in use, but released the mutex before they marked the copy.
- **Fix:** A verification looks up its part or shared file before it reads, reports only to that one, and verifies a successor anew. The test of use and the marking are under one hold of the mutex.
- **Test:** `TestReadErrorFromBeforeARepairDoesNotMarkTheRepairedCopy` fails in every run without the fix. The first test is unchanged, and passed 1,000 runs.
- **Cost:** Two lookups for each verified file.
