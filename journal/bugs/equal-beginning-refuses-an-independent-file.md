# Open: an independent file with an equal beginning is refused

- **Found by:** A model, with a random test of independent files.
- **Symptom:** A CSV file without a time or an ID needs `--as-new` if its first record, or the eight after it, equal a loaded file's by chance. A model tester of the loader found the same for exports with one row and a constant footer, which is all that follows their first record.
- **Cause:** Release 0.2.0 promised to recognize an edited copy by exactly these records.
- **Fix:** None. Ignoring a first record that the file repeats was considered. A copy whose amounts were all multiplied keeps only its rows of zeros, so it has the same relation to its load as an independent file, and would count twice without a message. Omitting the footer from the anchors was not attempted: it changes the stored tags, and a one-row file whose row was corrected would count twice. The refusal names its remedy.
- **Failed attempt:** An equal beginning was ignored, so that only the samples decided. The independent files were loaded, but an edited copy of a load without a sample was no longer refused (`TestCopyOfALoadOfRelease020WithABannerIsRefusedUntilItIsReplaced`), and two other tests of refusals failed.
- **Test:** `TestIndependentFileWithAnEqualBeginningIsLoaded`
