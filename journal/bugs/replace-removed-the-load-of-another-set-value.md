# `--replace` removed the load of another `--set` value at a reused path

- **Found by:** a model developer, from a tester's lead. No release has the bug.
- **How it showed:** A job wrote each region's prices to one path, and loaded it with `--set region=R --replace`. Each region replaced the last, with the exit status 0.
- **Cause:** In a table without times, the path alone chose the load to replace.
- **Fix:** That is refused if the two give one `--set` column different values. The value may name another data set or another version, so `--as-new` or `--replace-load` must decide.
- **Test:** `TestScripts`, "--replace keeps the load of another --set value at the same path".
- **Cost:** A job that sets a version with `--set` must name the load.
