# `DEALLOCATE` accepted an unknown name

- **Found by:** A model that compared the command tags with those of PostgreSQL 15.
- **How it showed:** The statement succeeded, where PostgreSQL answers 26000.
- **Cause:** The session deleted the name without looking it up.
- **Fix:** It looks the name up first.
- **Test:** `TestDeallocateRefusesAnUnknownName`
- **Cost:** A client that deallocates a statement twice gets an error.
