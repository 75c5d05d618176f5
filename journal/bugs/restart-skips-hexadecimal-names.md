# A restarted follower skipped files with hexadecimal names

- **Found by:** a model tester of the loader.
- **How it showed:** Of three files with svlogd's names, two were neither loaded nor listed.
- **Cause:** Later files were recognized only if their names differed in decimal digits or dates. The gap for a doubtful file was also a state of the previous load, which reading that file again erased.
- **Fix:** Hashes and UUIDs count as variable too. After a restart, a later file of any name is a gap if it is in the same directory, parses for the table and has no load. Each gap is a load of its own, which loading the file completes.
- **Test:** `TestRestartListsLaterFilesOfAnyNameUntilTheyAreLoaded`.
- **Cost:** Another log in that directory that is loaded nowhere can be listed as a gap.
