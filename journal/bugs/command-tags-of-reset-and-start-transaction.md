# `RESET` and `START TRANSACTION` had other command tags than in PostgreSQL

- **Found by:** A model that followed a lead, and compared the tags of all session statements with PostgreSQL 15's.
- **How it showed:** The tags were `SET` and `BEGIN`.
- **Cause:** The parser did not keep the spelling.
- **Fix:** The statement has it, and the tag follows it.
- **Test:** `TestCommandTagFollowsTheSpellingAsInPostgres`.
- **Cost:** None.
