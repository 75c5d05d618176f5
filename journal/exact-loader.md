# A loader without samples or thresholds

It replaces the heuristics of [file-identity.md](file-identity.md) and [load-replacement.md](load-replacement.md). The prefix digest and the atomic replacement of those entries remain. [file-overlap.md](file-overlap.md) has the comparison and the claims, and [the internals](../docs/internals/ingest.md) the rules.

## Problem

Release 0.3.0 decided whether two files share records from samples of 256 records and thresholds of 4, 32 and 512. Each threshold chooses between a silent double count and a false gap, so each fix added the opposite bug. Nineteen silent ones were open: a masked copy counted 5,000 of 5,000 records twice, and a trimmed busy log its last 100. The package had 9,934 lines, and its race tests took 7 to 11 minutes.

A record has no ID, so content cannot decide the question at all.

## Options

| Option | Result |
|---|---|
| Tune the thresholds again | Three releases of that left 48 known issues. |
| Identify a file by its first kilobyte or its inode, and compare nothing, as common shippers do | At least once at best: any edit or copy counts twice. |
| Refuse any equal stored row | Refuses ordinary files. At 1,157 requests a second with Zipf popularity, 99.6% of rotations have an equal row on both sides, because the row lacks the client's address. |
| Refuse any equal line | Still refuses two sites with one monitor, and a client that repeats its request across a rotation. |
| **Equal lines conflict unless provenance proves them distinct** | Chosen. The new file's first line occurs in the old one at under 0.2% of the boundaries of two real logs, and file times decide most of those. |

The price is that independent files with one equal line are refused unless both are followed. For billing, a refusal with a remedy is better than a tolerance, which would be a threshold again.

## Decisions beyond the rules

- **Two marks instead of tags on loads.** A log without a valid record has no load, so tags could not say where a follower had stopped. The position is replaced by compare-and-set, which keeps the files of a second follower.
- **Submit everything again.** A follower used to remember which rotated files were done, and a restore or a new table made that memory wrong. It now submits every file since its first start. To keep a restart cheap, a rotated file with its load's length and first 2 MiB is not decoded; an edit that keeps both adds no request.
- **A lineage in the catalog.** Proofs need files, and logrotate deletes them. Without it, one record dated 2030 would make every later rotation a gap.
- **A numbered name is rotated only if its live file exists.** Akamai's chunks have numeric suffixes and overlapping times, and were refused as unproven rotations.
- **A pipe's unterminated line is left by default.** `12` is a valid size too, and nothing shows that the writer was killed.

## Numbers

| | 0.3.0 | Now |
|---|--:|--:|
| Lines of the package, without tests | 9,934 | 7,500, and 1,250 in `overlap` |
| Lines of its tests | about 9,800 | 1,800, and 2,400 of scenarios |
| Race tests | 7 to 11 min | 161 s with four threads on a busy machine |
| CPU seconds of the command for 2 million lines (214 MB) | 3.6 | 3.9 |
| The same with `--on-error quarantine` | 3.9 | 6.5 |
| The same file again | 0.29 | 0.31 |

The CPU times are medians of three runs with four threads on a busy machine, where all first loads took 1.8 to 2.2 s. Quarantine now parses a file twice, because a claim needs its time range before the first upload. Staging the batches, as the default mode does, would trade that for temporary space.

## What failed, and wrong guesses

- **The fake cluster had to go.** The comparison queries stored rows, so a fake would have been a second engine. All scenarios share one real cluster, each with its own table and a virtual clock for the follower's timeouts. That is faster than the old tests, which slept.
- **Two logs took one load ID.** With equal first lines, the second follower's commit looked like a retry of the first, and its records were lost. No single-threaded scenario showed it; two real processes did. A followed log's IDs now include a hash of its path.
- **An open file is not a kept file.** The follower's descriptor made a deleted inode pass for a renamed one, so a trim by `tail` and `mv` was a proven rotation. Requiring a link then made a gap of `olddir` with `compress`. The two files are now compared in all lines.
- **A proof exempted whole files, but examined only a boundary.** Independent tests found six double counts with that cause: merged, appended and filtered archives, a rebuilt live file, and a replacement with its neighbor's lines. The model had no such events. A proof now tolerates two seconds, and the other common lines are compared. On a real log whose times are shuffled within each minute, that raises the refused boundaries from 0.2% to 3.2% for a follower, and more without one; on an ordered one it adds none.
- **The last commit is not the last file.** A pattern loads `access.log.1` after `access.log`, so the older file stood for the lineage, and an edited live file passed as its rotation. Each load now records its start time.
- **Not every log is ordered.** The history checker's records are up to ten minutes late, so a new file often begins earlier than the old one, and ordinary rotations were gaps. Files that both have names of the log are now compared instead.
- **A pipe was exempt for good** once it had passed its source's newest time. A consumer that replays partitions in another order then repeated old lines. The exemption is now per pass. Two pipes were also exempt from each other, so a paused one repeated what its successor had replayed. A check before each commit would race with a stalled request, so all pipes now share one log, and the catalog demands a claim.
- **The proof by content is not enough.** A monitor's line is often the first after a rotation and among the last before it. A model with one client had false gaps in 220 of 982 histories with copytruncate or immediate compression, so file times now prove those rotations too.
- **Only real logrotate showed the rest of that.** After two copytruncates without a follower, a load has the file ID of a copy, not of the live file, and every proof that compared IDs failed. Three of seven configurations listed false gaps, although the scenarios and the model passed.
- **An archive did not count as a copy.** After two rotations with `compress` and no follower, the newer file's own birth time is gone, and a health check as its first line defeated the proof by content. The nginx test met that in one of seven runs on a loaded machine, when logrotate outlasted the 300 ms of traffic that normally supplied the first line. Without that traffic, all four configurations with compression had a gap. An archive that is younger than its modification time is a copy, so its birth now dates the rotation. With `delaycompress` the birth is a rotation too late, and the documented limit remains. The test's traffic now lasts until logrotate returns, and a further configuration has none.
- **An archive does not date a later trim.** With that rule, `gzip access.log.1`, and any time later `zcat access.log.1.gz | tail > access.log`, counted the lines twice if they were of the archive's last second. The archive now dates the rotation only if the newer file is a copy too. One line that is copied so, before a second rotation without a follower, has the bytes and times of the health check, and assumption 6 now names it.
- **The first two lines of a new file were checked in one direction.** The cheap test that precedes the arrangements looked for them only while the old file was being stored. If that was stored first, `head access.log >> access.log.1` was silent. The new file's first record is now compared with the old load. Only a match reads the old file, so a busy rotation costs one more claim and comparison. On real processes, none of the 72 histories with two or eight copied lines and a correct clock counts twice.
- **A follower mistook its own start mark for a predecessor's.** An empty log that got a line during a slow first poll was then a gap. Only the nginx test under the race detector was slow enough to show it.
- **A short copy does not date the truncation.** `cp access.log access.log.1`, and a trim an hour later, passed the proof by times, because the remaining lines were newer than the copy. The old load must now end by the second in which the new file begins.

## Lines that are added to a file of a log

The first version trusted a follower's live file: an old time in it was a long request, unless the pass reached back to the previous file's first record. It also trusted a rotated file's late lines, and every line without a time. `sed -n 51,60p access.log.1 >> access.log` counted ten lines twice.

There is now one rule: added lines are compared with every load of the log whose times they intersect, except in the two seconds of the rotation. Without times, the rule applies to a rotated file once its successor has a load.

| Option | Result |
|---|---|
| Assume that nobody appends an extract | Silent. |
| Refuse only a pass all of whose old lines are copies | A long request beside the extract hides it, and the verdict depends on where a poll ends. |
| Remove the lineage's exemption from the catalog | Exact, but each long request costs a refused commit and a new digest of the live file, and a log without times needs a query in every poll. |
| **The follower keeps the newest time of its lineage, and compares a pass that reaches back to it** | Chosen. A later pass makes no call. |

After a record with a future time, each poll is compared until that time.

Two seconds were too few. With real Apache and copytruncate, one client that repeated a URL both fast and slowly made followers skip 23,337 of 42,569 requests. Such a line has the bytes of an appended one, so one of the two cases has to give way. The tolerated time is now as wide as the old file proves necessary: by the most that one of its lines is older than an earlier one. That is zero for an ordered log. It is measured rather than configured, but it is a tolerance: a copy within it is silent, and a request that is slower than all of the old file's is a gap. In one repeat of that run, two followers with copytruncate stored every line, and a third stopped at a line that Apache had written without a time. Loads without `--follow` still refused three of nine files, which spanned less time than the slowest requests took.

The first attempt would have made gaps of busy Apache logs under copytruncate. The copy lacks the lines that were read after it, so the old load counted as unreadable, and one equal row conflicted. The follower now completes the copy from its recent text. Any other loader still has only the rows, which refused 3 of 76 modelled histories in which every request took up to 5 s.

### Replacing the tolerance

The measured delay failed both ways: one very slow request made every copy within it silent, and a request slower than all earlier ones was a gap. It is gone. One equal line cannot be decided, so the loader now looks at what a copy keeps and repeated requests do not: the arrangement.

| Option | Result |
|---|---|
| Exempt a proven rotation entirely | `cat access.log.1 >> access.log` is silent. |
| An equal line conflicts if the old file is in time order, or if a whole second is repeated | The first slow request of a server is a gap. `tail access.log.1 >> access.log` on a busy log is silent, because ten lines are neither outside the rotation's second nor a whole second. |
| Two consecutive equal lines conflict anywhere | A client that loops over a few objects repeats pairs within the rotation's second. Rejected by estimate, not measured. |
| **Four arrangements, of which only the one at the files' ends applies to the rotation's seconds** | Chosen. Lines that occur twice in one file are no evidence, except in a whole second. |

Each boundary of three real logs was taken for a rotation, with 300 lines on each side:

| Log | Boundaries | Refused for one equal line outside the rotation's seconds | Refused by arrangement | `tail -n 2` missed | `tail -n 10` missed |
|---|--:|--:|--:|--:|--:|
| Apache, 2015, times shuffled within each minute | 9,400 | 473 | 0 | 62 | 0 |
| NASA, 1995 | 12,834 | 0 | 0 | 10 | 0 |
| TWiki, 2004 | 936 | 0 | 0 | 0 | 0 |

`tail -n 1` was missed at nearly all of them, so the last line of an ordered file now suffices; that was added after the measurement.

With real Apache, logrotate and one client that repeats a URL both fast and slowly, followers stored every line. Two of four nightly configurations still refused a file, whose first line was a slow request that the old file had too. The proof by content now looks at the second line in that case, and the next run, with 43,419 requests in ten configurations, had no refusal and no gap. Neither had eight configurations of nginx with two workers and `buffer=64k flush=3s`.

That exception was a wrong guess, and is withdrawn. An independent test rebuilt a live file from one unedited line of an earlier second, and the line counted twice without a message, although no assumption excludes that. The bytes equal those of the slow request, so one of the two cases must give way, and a listed gap is the smaller harm. The two refusals of that Apache run therefore return (`TestCopytruncateLoadsAFileThatBeginsWithARepeatedSlowRequest`, an expected failure); the run was not repeated. Only a line that the old file repeats in its last second is still excused, which assumption 6 covers.

An independent repetition, after the rule for `tail -n 1`, had no gap in eight configurations of Apache. Both uncompressed copytruncates of the buffered nginx had false ones, at 3 of 26 rotations. The new file began with a health check that was older than the copy, and that the old file had in its last second (20 and 46 times, where it was counted). A line that the old file repeats is no evidence of a trim, as it is none of a copy, so the proof now looks at the second line then too. A gap remains if the old file also ends with that line, or has the second one.

A scenario of several copytruncates failed in 1 of 9 runs on two overloaded cores, and in none of 22 others. A rotated file counted as a copy only if its birth and its last write were in one second, so a real copy that crossed a second gave a false gap too. It is now a copy if it is younger than the live file, which a rename never leaves. The workers' `copy of extent is read-only` in that run's log is unrelated: the extent had been sealed, and the write moved to a new one.

With a rotated file of 979 MB, a poll that has a repeated slow line takes 1.5 to 2.3 s and 8 s of CPU time, where one with a distinct slow line takes 0.2 to 0.6 s. Polls do not queue, so that bounds the delay, and it ends with the last request that began before the rotation. It was left as it is.

The price is that a single copied line of a busy second is now silent everywhere, where an ordered log used to make it a gap. Two scenarios that appended one line now append two.

Logs without times got a proof in the first version, which the rules never gave them, and any copy into their live file was silent. They now conflict from one equal line, and store line hashes so that a poll does not read the whole history. A log without times that repeats its lines can no longer be followed through a rotation.

Two pipes were exempt once their records were newer than both starts, by the loader's clock. Record times would not repair that: a consumer that has run for hours can take over the partitions of a paused one. So no pipe is exempt from another, and pipes store line hashes, without which one equal row would conflict.

A killed pipe was listed only by its successor. It now holds a lease, which it renews with an empty commit after 5 s without a line. A claim would have avoided those batches, but costs a log entry every 1.5 s for busy pipes too. The first version let a starting pipe list the empty load of another just after that had cleared it; clearing now changes the digest.

### What no loader can tell apart

| Bytes and file metadata | Ordinary history | History with a copy |
|---|---|---|
| `access.log.1` and `access.log` both get the line L of the rotation's second. | A client sends two equal requests in that second. A worker that has not reopened the log writes one to the old file. | It sends one, and a script appends that line to the old file at the same moment. |
| After a copytruncate, `access.log` gets a line that is 10 s old and that `access.log.1` has too. | A client has sent two equal requests, and one took 10 s, as others did before. | A script appends that line at the same moment. |

In each pair the contents, inodes, sizes and file times are equal, and the right counts are 2 and 1. The left column is every busy rotation, so it must load. In the right one a file is no longer its server's log alone, and a `limit:` scenario records the result.

The second pair is a gap if that line is the new file's first, because a trim looks the same. It was run with Apache 2.4.72, logrotate and a follower, once each:

| History | Requests | Stored | `loads --check` |
|---|--:|--:|---|
| Copytruncate, and a repeated request of 7 s ends first | 142 | 101 | fails |
| Copytruncate, no slow request, and `grep /slow access.log.1 >> access.log` at the moment at which it would have ended | 141 | 101 | fails |
| Copytruncate, and another request ends before the slow one | 143 | 143 | passes |
| Rename and a graceful restart, with the slow request | 142 | 142 | passes |

The first two have the same first line, which the old file has once, so loading either would make the other wrong. After a rename, Apache's old child writes the slow request to the old file. No fact that a follower could record decides it:

| Fact | Why it does not decide |
|---|---|
| The live file was seen empty | It is empty before the script writes too, and a busy log is empty for less than the watcher's 100 ms. |
| Which processes have the file open | The server has it open in both histories, and the script only for a moment. |
| The writer of each byte, from fanotify | It needs privileges that a follower lacks, and says nothing about a time without a follower. Not tried. |
| A request ID or the duration in the line | It decides, because the lines then differ. Only the operator can add it. |

For the same reason `copied_lines.go` stays. Without it, either every equal line outside the rotation's seconds is a gap (473 of 9,400 real boundaries), or `cat access.log.1 >> access.log` is silent.
A search for code that the exact comparison had made unnecessary found none: `deadcode` reports no function of `internal/ingest`, `unused` no field that is only written apart from those of map keys, and `unparam` nothing.

### Other faults that an independent test found

- **One neighbor's tolerated times hid rows from all others.** Each has its own comparison now.
- **A column that was added during a load made its masked copy differ**, because the earlier rows have NULL there. Leaving out every column with a stored NULL was wrong: one empty field made two machines with equal times conflict. A load already records whether its table or options have changed, and only then are such columns left out.
- **A load claimed the last `--set` value for all its records**, and so was exempt from an extract with the earlier one. It keeps only the values that all its commits share.
- **One line had two hashes**, depending on whether `--log-format` named its request ID. Such a load's file is now read again with the new command's layout. Storing both hashes would double their cost.
- **An export kept its request IDs but renamed the time**, so its hashes differed, and having IDs exempted it from the comparison of rows. `ts` is now a known name, and an ID without a known time gives no exemption.
- **The retention cutoff moved during a comparison**, so a masked copy had rows that the snapshot hid. All scans of a pass now use one cutoff, and rows are compared from the snapshot's.
- **`--follow --as-new` turned the comparison off for good.** It now ends with the first poll.
- **A killed pipe looked complete.** Keeping a running pipe's load `incomplete` would be simplest, but the check before billing would then never be empty. Its load has a tag instead, and its successor lists it.

## Interactions

| With | Behavior | Test |
|---|---|---|
| A retry | The compare-and-set on the offset makes it a duplicate. | `continuation.txt`, `TestModel` |
| A request that is an hour late | Its offset is stored, or its claim has lapsed, or its load is retracted; each is a duplicate or a conflict. | The catalog's tests of claims and loads |
| Retraction | A running load stops. A follower skips the file, lists any later lines, and keeps its position. | `continuation.txt`, `completeness.txt` |
| The expiry cutoff | An expired record is a bad one. An expired rotated file is a gap, and does not stop the follower. Comparisons do not see expired rows, which cannot be stored again either. | `completeness.txt`, `conflict.txt` |
| A pin or an old snapshot | A replacement is one commit, so each snapshot has one version. | `conflict.txt`, `TestReplacementIsAtomicAndListedUntilItEnds` |
| A late record | In a live file it is compared by its line. A wrong time intersects later files, which the lineage exempts. | `provenance.txt` |
| `ADD COLUMN` | A running loader fills it from the next batch. Rows are compared on the columns that both fill. | `continuation.txt`, `completeness.txt` |
| A drop and a reused name | The marks belong to the name, so the follower waits, and loads every file since its first start into the new table. | `completeness.txt` |
| Repair | A comparison is a query, and waits for its shard like any other. | None of its own |
| Backup and restore | The follower lists a gap, submits its files again, and clears the gap if every confirmed range is back. It creates lost marks again. | `restore.txt` |
| A crash at any step | A file is in the mark before its lines are stored. A killed loader's claim is revoked after a few seconds. | `TestModel`, `TestFollowNginxThroughRotationsAndKills` |
| A full disk | A failed write in `$TMPDIR` ends the command before the upload, and a followed pipe's successor lists its load. A worker's is retried. | `TestFullTemporaryDirectory` |
| The memory budget | Batches are halved for a small worker. A follower adds at most 16 MiB of recent text per log. | None of its own |

## Not solved

- With two loaders of one file, the printed totals can be too low. The table is exact.
- Nothing can count the lines that copytruncate destroys. The follower warns at the first truncation.
