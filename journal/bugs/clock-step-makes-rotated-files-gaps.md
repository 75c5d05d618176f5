# After a backward step of the record times, rotated files are gaps (open)

- **Found by:** a model tester of the loader.
- **How it shows:** A file that was rotated unseen, with earlier records than two loaded files, is listed as a possible edit. Release 0.2.0 loaded it. A load without `--follow` stores it and removes the gap.
- **Cause:** [Edited history](rotated-file-is-overwritten-in-place.md) also has earlier records and a later modification time.
- **Why it is open:** Rotation numbers ascend with age in some schemes and descend in others, and a wrong guess counts records twice. No fix was tried.
- **Test:** `TestFileThatIsRotatedAfterABackwardClockStepIsLoaded`, an expected failure.
