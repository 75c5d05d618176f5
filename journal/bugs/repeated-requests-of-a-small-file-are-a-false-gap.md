# Repeated requests of a small rotated file are a false gap

- **Found by:** a model, when it repeated a tester's script with nginx, 100 pages of ten requests each, and files of about 2,500 lines.
- **How it showed:** About one run of 30 rotations in three listed a gap, also before the check of part ends existed. Those runs stored every row.
- **Cause:** `resolveDifference` refused the new file. The same page views in the second of the rotation can include two of the ten sampled windows of a small load, which `sharesWindows` accepts. The test shows that cause, and there the file stays skipped. The runs with nginx were not traced further.
- **Open:** No fix was attempted. The same evidence keeps an edited or trimmed log from counting twice.
- **Test:** `TestFollowerStoresRepeatedRequestsThatAreALargePartOfTheRotatedFile`, an expected failure.
