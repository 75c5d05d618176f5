# Some followed pipes keep all of their text (open)

- **Found by:** the model that wrote [the release of a pipe's text](../pipe-tail.md).
- **How it showed:** The file in `$TMPDIR` has every byte of a pipe that is compressed or UTF-16, that is loaded with `--replace`, or that repeats a retracted load. The last is limited by that load's size, since a further line ends the command with a gap.
- **Cause:** Only committed text is released. A compressed or UTF-16 pipe is stored when it ends, a retracted one not at all, and a replacement may parse the whole pipe again.
- **Fix:** None was tried. The file is the only copy of those lines. An encoded pipe would have to be decoded before it is copied, and stored as it arrives.
- **Test:** `TestEveryKindOfFollowedPipeReleasesItsText` expects the failure for all four.
- **Attempts:** There was no time to try a fix for the open case before release 0.5.0.
