# Parsing input

## Problem

Ingest must take several million CSV records a second, name the line, column and value of a bad record, and never
misread a file silently. All figures are from a 32-core AMD EPYC machine that was busy with other work (load
average 10 to 560), so they vary by 2x between runs.

## Structure

A format only finds records and cuts them into cells; binding, conversion and quarantine are written once.
`encoding/csv` and `encoding/json` were not used or measured: the first cannot tell an empty field from `""` and
rewrites CRLF inside quotes, and the second replaces invalid text with U+FFFD. Both serve as references in fuzz tests.
UTF-8 is checked once per chunk, and per value only if that fails.

On one core, CSV with a timestamp and three integers parsed at 4.4 to 6.1 million records/s, without an allocation per
field. The profile is flat: about a quarter cutting fields, a half converting them. One core thus exceeds the
cluster's goal of 4 million records/s, so no vectorized scanner was built. Dates as people write them go through a
regular expression and are 10x slower; no log format uses them.

## Loading a file

Seconds for 4 million records of six columns on a local cluster. Versions alternated in blocks of three runs, except in the last row, where single runs did.

| Change | Before | After | Kept |
|---|---|---|---|
| Parquet: decode fields in parallel, convert chunks concurrently (with the next change) | 2.91 2.82 3.03, 3.42 3.11 2.91 | 1.99 1.81 1.84, 2.11 1.93 2.62 | yes; it was the slowest format. CPU time rose from about 2.9 s to 4.4 s. |
| CSV: grow text buffers towards their expected size | 1.63 1.58 1.53, 1.90 1.45 1.48 | 1.43 1.68 1.80, 1.27 1.42 1.48 | yes; within the noise here, but parsing alone went from 3.8, 1.2, 2.6 to 6.1, 2.9, 3.7 million records/s |
| CSV: chunks of 32 MiB instead of 8 MiB, to commit less often | 1.43 1.68 1.80, 1.27 1.42 1.48 | 1.86 1.56 1.85, 2.05 26.9 2.25 | no; system time doubled, and one run spent 17 s in the kernel |
| CSV: upload while parsing, instead of after it | 1.54 1.79 2.13 | 1.12 1.09 1.48 | only with quarantine and `--follow` |

The last row is the price of storing nothing from a bad file. Uploading as it goes would leave half a file in the
table, and a corrected file, saved again by a spreadsheet, has another identity and would be loaded on top of it.

## What testing found

Fuzzing found two bugs that skipped input silently. A data row that repeated column names with another delimiter outscored
the real header, which made the header a title; the first line whose names all match now wins. And in a one-column file, empty
lines at the end of a chunk were dropped as trailing padding although records followed.

372 variants of eight sample files (other delimiters, encodings, line ends, titles and spellings) gave no silent
misreading. Two kinds were refused without need or remedy: rows of only delimiters, now skipped if the file has a
timestamp column, and decimal commas, now an option. Unknown fields, grouped digits, `n/a`, total rows and
`01/02/2024` remain errors that name their cause.
