# CSV left the end marker of PostgreSQL's COPY unquoted

- **Found by:** a model that read the code.
- **How it showed:** In a result of one column, the text `\.` became a line at which `COPY FROM` stops reading.
- **Cause:** Only separators, quotes and the empty text caused quotes.
- **Fix:** That text is quoted, in `query` and `export`.
- **Test:** `TestEndMarkerOfCopyIsQuoted`.
- **Cost:** One comparison for each text.
