# The tail of a followed pipe

A followed pipe is copied to a temporary file, which grew without bound. Its old text has two uses: after any conflict the loader hashes it to find its load again, and after a restore it stores the lost lines again.

| Option | Result |
|---|---|
| Start a new file and load every 64 MiB | Not built. Two loads of pipes that share a line are a replay, so equal health checks would list false gaps, and a writer that repeats the whole stream would no longer continue one load. |
| Save the hash state after each pass | Not built. A pass over a backlog has any length, so its end bounds nothing. |
| Punch a hole, and hash up to its end | Chosen. The file keeps its first 2 MiB, which identify it, and 64 to 80 MiB of committed lines. |

The state of the SHA-256 at the end of the hole replaces the released text, so a load that reaches the tail is verified as strictly as before. A read of the hole is an error, never NUL bytes.

A restore can leave the load's end in the hole. The loader then recognizes the load by its ID and the checkpoints of its head, lists a gap, and commits a range that skips to the tail. The gap comes first, so no kill can hide the loss.

The first version recorded only the gap. The load's digest then covered text that it had not stored, and a complete copy was "already stored". Three repairs were considered:

| Option | Result |
|---|---|
| A new load for the tail | Not built. It needs an input with shifted offsets and the old header, and has the false gaps of two pipe loads. |
| A digest that no copy matches | Not built. The checks for a copy under another host name, other `--set` values or an object key need the match, and would store the copy twice. |
| A tag with the skipped range, in the commit that skips it | Chosen. A copy is still recognized, and is refused or replaces the load. An extract of the pipe's beginning shares no record with such a load, and ignores it. |

That decision was made once, so an extract that grew beyond the range stored the pipe's tail again. The options were:

| Option | Result |
|---|---|
| A followed file is never an extract | Not built. A plain file could still be loaded short and followed later, and an extract from the middle has another fingerprint. |
| A pipe that has skipped text loses its exemption from rule 2 | Not built. One health check that it shares with a followed log would end the pipe, whose lines exist nowhere else. |
| Identify an extract again when it exceeds the range, and compare a follower's backlog file with such a load in each pass that is not newer | Chosen. Only the file is refused. The first rule needs no times and holds with `--as-new`; the second covers an extract from the middle. |

| Event | Behavior |
|---|---|
| Added column, or another conflict | The load is found again from the head and the tail. Tested. |
| Restore to before the pipe, into its head, its hole or its tail | A gap, except for the tail. Tested. |
| Bad record | The load is listed, and only an input of the same length completes it. |
| Retraction, `--replace`, compression | Nothing is released, because no text is committed, or all of it may be parsed again. |
