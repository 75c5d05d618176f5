# A write token completed an admin's replacement

- **Found by:** a model tester.
- **How it showed:** Two empty ranges retracted 1,000 records without an audit line.
- **Cause:** The role was checked against the request, while the catalog used the load's stored attributes. A partition update could complete those.
- **Fix:** A range says whether its token lacks the role admin, and the catalog then refuses it for a stored replacement. A partition update is refused for every replacement, so each swap has the attributes from which its audit line is written.
- **Test:** `TestWriteTokenCannotAdvanceAReplacement`, `TestOnlyAttributesOfAnAdminCompleteAReplacement`
- **Cost:** Two bytes in each range of a write token.
