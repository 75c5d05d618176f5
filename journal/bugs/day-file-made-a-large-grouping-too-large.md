# A grouping that segments answered was refused once its day had a day file

- **Found by:** a model tester of day files.
- **How it showed:** The median of the counts of 1.8 million pairs of a URL and a country failed with `too_large` after the seal, with 512 MiB. Where such a grouping did fit, it took ten times as long as on segments.
- **Cause:** A day file can select the cells of a slice only if one key determines the hash. Otherwise each slice computed all groups of the day, so a narrower one needed the same memory. The task passed each refusal to the driver, and never tried its segments.
- **Fix:** A task uses its segments if the slices together would add up more cells than it has records. It also does after a refusal of a slice that the driver has already narrowed three times, which leaves the segments the same narrowest slice as without day files.
- **Test:** `TestGroupingThatSegmentsAnswerIsNotRefusedWithADayFile` covers each of the two rules.
- **Cost:** An exchange of several slices by a hash of several keys lists its pages twice.
