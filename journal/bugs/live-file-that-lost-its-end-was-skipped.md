# A live file that had lost its end was skipped without a gap

- **Found by:** a model tester.
- **How it showed:** After a power loss removed 1,000 of 21,000 lines, 300 new ones were neither stored nor listed.
- **Cause:** A file that ended between two checkpoints of a load was left undecided until it was longer or final, and a live file is never final.
- **Fix:** The live file is decided at once, by a query of its rows after the last checkpoint. The same holds for a retracted load and for the load of another host name.
- **Test:** `TestScripts`, "a live file that has lost its end is a gap once it has a new line"
- **Cost:** Two queries for each change of a live file while it is shorter than its load.
