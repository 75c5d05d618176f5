# An unfinished replacement refused the next `--replace`

- **Found by:** a model tester, who killed a `--replace` of release 0.4.0 and repeated it after the upgrade.
- **How it showed:** The command was refused, because "--replace needs one such load", and named its own unfinished replacement as the second. A file that was corrected again after a killed `--replace` had the same refusal.
- **Cause:** A replacement is continued only with the same text and options, and the upgrade changes the options' digest. Any other unfinished replacement overlapped the file like a visible load.
- **Fix:** A load that records that it replaces another of the conflicting loads is no candidate. The swap already retracted such loads.
- **Test:** `TestScripts`, "a killed replacement that cannot be continued is superseded".
- **Cost:** None.
