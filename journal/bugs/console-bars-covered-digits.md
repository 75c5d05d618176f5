# On a narrow screen, bars covered the last digits of totals

- **Found by:** a model user.
- **How it showed:** At 390 px, the bar column lay over the end of a number, which then looked complete.
- **Cause:** The column is sticky and opaque, so that a table which scrolls sideways does not clip the bars.
- **Fix:** In a table that overflows, the column is transparent, and its bars run below the text.
- **Test:** `TestBarsCoverNoDigitOnANarrowScreen`.
- **Cost:** Those bars are 3 px high instead of 12.
