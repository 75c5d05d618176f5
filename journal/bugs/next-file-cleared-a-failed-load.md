# The next file of a path cleared a failed one

- **Found by:** a model tester.
- **How it showed:** Yesterday's 10,000 bad records left the list when today's file was loaded.
- **Cause:** A file without a valid record had no times, and missing times counted as a match.
- **Fix:** The times of bad records are read by a parser for the time column alone. Without times, a correction must keep the first record or the second half of the text, or be loaded with `--replace`.
- **Test:** `TestScripts`, "the next file of the path does not clear a failed attempt without a valid record" and the two scenarios after it.
- **Cost:** A failed file is read up to four more times.
