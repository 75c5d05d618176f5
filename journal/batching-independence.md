# A result that ignores the batching

## The problem

A shipper cuts its log into requests wherever it likes, but the parser treated each body as a file, whose beginning says what the rest is. So one line could fail a request, and a bill depended on where the cuts were.

## What looked at the whole body

| Rule | Now, with quarantine |
|---|---|
| The first line chooses lines, an array or a wrapper | NDJSON is lines. A line that is a whole wrapper is opened after it has failed as a record, so other lines pay nothing |
| The first bytes show UTF-16 or compression | Only if the first line has a NUL, or the body decompresses |
| Without a line feed, a carriage return ends a line | Not with `dedup=record`, except in CSV |
| A mapped field must be in some record | It must be in each. Dropping the rule instead would store NULL for a misspelled `map` |
| An access entry shows that the log is Caddy's | With `dedup=record`, only an entry's own logger or the options do. Its other entries have no ID, and become rejects |
| The first record shows whether lines have syslog headers | Most of the first 32 do. This applies only to a layout that begins with a client's text, and still depends on the body if a log mixes both kinds |
| A valid record precedes a bad one with its ID | The order of the lines decides |

An unclosed quote of CSV, or bracket of a JSON array, still fails its request, because it hides where the next record begins.

## Generated columns

| Option | Result |
|---|---|
| The worker names the failing rows, and the loader sends the batch again | A round trip for each batch with a bad record, and a loader's comparison of files would see rows that were never stored |
| The parser always computes the columns (chosen for loaders) | 20% more CPU time in the loader with one `split_part` column |
| The parser computes them after a failure (chosen for workers) | Nothing until a batch fails |

Package `ingest` may not import the SQL packages, so the command injects the check.

## Checks

`TestResultOfALogIsIndependentOfItsBatching` sends one random log in batches of up to 1, 3, 10 and 1,000 lines, and compares each prefix with a naive count. It found that a too large zstd window does not prove a body compressed.
`TestDamagedLinesFailNoBodyAndIgnoreItsOtherLines` compares damaged lines alone and together. It passed 20,000 rounds once, and runs 200.
