# A changed price list was still stored beside the old one

- **Found by:** two model testers.
- **How it showed:** Both versions counted after a move, behind a switched directory link, under another host name, or with a long non-ASCII name. A list that had lost its last rows kept them.
- **Cause:** The path was inferred from a load's name, which is truncated, and from its first resolved directory and its source.
- **Fix:** In a table without times, a load has a tag for each path at which a command has found it, as given and as resolved. A shorter file at such a path is refused too. `--replace` from another directory warns that a plain load keeps both versions.
- **Test:** `TestScripts`, "a file is refused at every path at which it has been loaded" and the scenarios after it.
- **Cost:** One read of the catalog for a new file, and one commit for a new path. A load keeps 24 such tags. Machines that load their own files without times from one path need `--source`.
