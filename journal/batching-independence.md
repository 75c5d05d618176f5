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
| An access entry shows that the log is Caddy's | It still does, and so do an entry's own logger and the options; see below |
| The first record shows whether lines have syslog headers | The headers are real unless a request lacks one; see below |
| A valid record precedes a bad one with its ID | The order of the lines decides |

## Caddy

An entry of Caddy's error logger names that logger, so it is skipped in any body. `{"level":"info","ts":1,"msg":"serving initial configuration"}` names nothing, and any program with the same logging library writes such lines. Only the last option was built.

| Option for an entry of that shape that fills only the time | Result |
|---|---|
| Store it | Each start of Caddy adds rows to `count(*)`, also for a client that posts whole files, which 0.4.0 read correctly |
| Skip it | Another program's lines vanish without a message |
| A bad record, whose message names both remedies (chosen) | Without quarantine it would fail the request, so there an access entry of the same body still shows that the log is Caddy's |

At first a batch with quarantine ignored its access entries. A tester then got rows for Caddy's other entries in a table with `level`, which 0.4.0 skipped, and rejects for the plain lines of another program, which it stored.
So the batch is evidence again: an access entry shows Caddy, and an entry of that shape with a value shows another program. Only an entry without either is a bad record. The level is no value, since each entry has one.

## Headers before a client's text

A vote of the first 32 lines let a client whose line was alone in its batch imitate a header, and so move its user name into the host.
Refusing every line that matches both with and without its header would refuse nearly all lines of such a log, because a client's text can hold any header.
So a header is skipped if all possible matches of the whole line agree with the message's in the stored fields that the server writes. An imitation then changes only the client's own text.
With `$http_x_forwarded_for $host $remote_user`, a true header and an imitated one give the same bytes. No rule can tell them apart.
Rejecting such lines rejected every line of ordinary logs in several layouts, because the user name absorbs the rest of any line. Stricter grammars do not help: a client can cause each byte of a line with a header of RFC 5424.
So the comparison applies only if the batch has a request without a header. An imitation in a batch without one succeeds, as in 0.4.0. A folded line is compared in any batch, since it counts up to 10,000 times.

## Unclosed quotes and brackets

| Option for a quote of CSV | Result |
|---|---|
| Fail the request (chosen) | One truncated line stops a shipper |
| One reject with the rest of the body | The good lines after it are lost beyond 64 KiB, and a field that continues after a stray quote still gives rows |
| Reject its line, and go on with the next (built, then removed) | The lines of a field with `\"`, or of a body that was cut within a field, became rows |

An unclosed quote in the last line consumes nothing, so that line is a reject.

An unclosed JSON array, or an unclosed object among objects that span lines, still gets 400. A serializer writes such a body as one value, so the fault is no record's: the body was cut.
An unknown number of records is missing, and a 200 would tell the sender to discard them. Nothing is stored, so the whole body can be sent again. A second CSV header with other names gets 400 too, since it changes the meaning of all later lines.

## A mapped field that some records omit

A tester found that a shipper with `ignore=*`, and a mapped field in 10% of its records, now has 90% quarantined. That stays: one record cannot tell an optional field from a misspelled `map`, which would store NULL for every customer.
0.4.0 quarantined the same records whenever a batch had none with the field. The reject's message names the option that makes the field optional.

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
