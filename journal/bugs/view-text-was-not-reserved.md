# The text of a view took a coordinator beyond its memory

- **Found by:** a model tester.
- **How it showed:** 40 clients read a view of 217 KB, and a coordinator with 256 MiB grew to 840 MiB.
- **Cause:** A statement reserved memory for its own text, but parsed that of each view too.
- **Fix:** Each pass of the binder reserves the same estimate for a view as for a statement.
- **Test:** `TestTextOfAViewIsReserved`.
- **Cost:** A statement's views count toward its 256 MiB of constants, which admits about 3 MB of their text.
