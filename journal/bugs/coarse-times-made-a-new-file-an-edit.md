# A new rotated file with coarse times was refused as an edit

- **Found by:** A model tester of the loader.
- **How it showed:** One of six CSV files with whole hours was not stored, and the message advised not to load it.
- **Cause:** The first [check for masked files](edit-of-every-record-was-stored-again.md) needed only one time in common with a deleted file.
- **Fix:** The numbers must be equal too, and the rows distinctive. An access log needs two times or a column with five values. Other formats need several times with seconds, and five different numbers. The message asks for a comparison, and for a load of the missing lines.
- **Test:** `TestUneditedFilesWithTheTimesOfADeletedOneAreStored`
- **Cost:** A masked file without distinctive rows counts twice again. With coarse times, it equals the next customer's file with the same quantities.
