# A different CSV header, or a title, was misread

- **Found by:** a model tester of the loader, as a lead; a model reproduced it.
- **How it showed:** In a table of texts, the second of two concatenated files was stored under the header of the first. With `--ignore '*'`, a padded title row was taken for the header, and a file with CR line ends and a final LF loaded nothing.
- **Cause:** Only a repetition of the same names counted as a header, and a header could contain CR.
- **Fix:** A line of known names only, or with all used names, ends the input with a message, and so does a header with CR.
- **Test:** `TestAnotherCSVHeaderIsNoRecord`.
- **Cost:** A record whose values are the names of its columns is refused.
