# Repeated requests of a small rotated file are a false gap

- **Found by:** a model, when it repeated a tester's script with nginx, 100 pages of ten requests each, and files of about 2,500 lines.
- **How it showed:** About one run of 30 rotations in three listed a gap, also before the check of part ends existed. Those runs stored every row.
- **Cause:** `resolveDifference` refused the new file. The same page views in the second of the rotation can include two of the ten sampled windows of a small load, which `sharesWindows` accepts. The test shows that cause, and there the file stays skipped. The runs with nginx were not traced further.
- **Failed attempt:** `resolveDifference` ignored a similar load of the follower's own log if that load's file still existed, and the new file had another first row, with a time. The test then stored every line. But a log that was copied to `access.log.1` and trimmed to its last second counted twice without a gap: 60 records of a small file, and 1,000 of one with 5,999. Both are refused without the change, so it was not kept. A first version also required that the file begin no earlier than the load's newest record. It changed no result of these tests, which was not traced.
- **Open:** After `copytruncate`, repeated requests leave the same files as that copy and trim, and need the opposite result. A rotation by rename differs only in the inode of the rotated file; a fix that uses it was not built. The script with nginx listed no gap in 3 runs with the attempt, too few to show an effect.
- **Test:** `TestFollowerStoresRepeatedRequestsThatAreALargePartOfTheRotatedFile`, an expected failure.
