# A result that ignores the batching

## The problem

A shipper cuts its log into requests wherever it likes, but the parser treated each body as a file, whose beginning says what the rest is. So one line could fail a request, and a bill depended on where the cuts were.

## What looked at the whole body

| Rule | Now, with quarantine |
|---|---|
| The first line chooses lines, an array or a wrapper | It still does, but a body with a bad record is also parsed as lines; see below. A line that is a whole wrapper is opened after it has failed as a record, so other lines pay nothing |
| The first bytes show UTF-16 or compression | Only if the first line has a NUL, or the body decompresses |
| Without a line feed, a carriage return ends a line | Not with `dedup=record`, except in CSV |
| A mapped field must be in some record | It must be in each. Dropping the rule instead would store NULL for a misspelled `map` |
| An access entry shows that the log is Caddy's | It still does, and so do the options; see below |
| The first record shows whether lines have syslog headers | The headers are real unless a request lacks one; see below |
| A valid record precedes a bad one with its ID | The order of the lines decides |

## The shape of JSON

| Option for declared NDJSON | Result |
|---|---|
| Always lines (built, then removed) | Arrays and indented objects that 0.4.0 stored became rejects |
| Lines unless the input is valid JSON that spans lines, or one value (built, then removed) | Concatenated wrappers, a trailing comma or one bad element cost the whole input. A file with one wrapper line changed its shape with its second line, so a restarted follower refused it |
| The first line decides, as in 0.4.0; a body with a bad record is also parsed as lines (chosen) | No input loses a row that 0.4.0 stored because of its shape. Such a body is parsed twice |

A file has no second attempt, since its load is identified by its records. Its shape depends on nothing after its first record. Three first lines differ from 0.4.0, and none begins valid JSON: bracketed text such as `[notice]`, text before a final brace, and a final brace before another brace.

## Caddy

Caddy's entries have no field that other programs with the same logging library lack. Three rules for a body without an access entry were built and removed:

| Rule | Result |
|---|---|
| Skip an entry whose logger is one of Caddy's, such as `http.handlers.` | Another program's entries with such a logger vanished without a message |
| Reject an entry that fills only the time or the level | Another program's batch got 400 |
| The same, unless another entry has a value | The result still depended on the batch, and on the spacing of the JSON |

So a mapped request field or an entry with a request shows that the log is Caddy's. The first rule's mistake was to trust the logger alone; with Caddy's object `request` too, the entries that would count a request twice identify themselves in any batch.
For an entry without a request no rule is possible: `{"level":"info","ts":1,"msg":"started"}` must be a row of another program's log and none of Caddy's. Only the mapping makes those independent of the batching.
Beside Caddy's requests, such an entry is a bad record if it fills a column and has none of Caddy's loggers. Storing it was rejected by reasoning: a shipper that adds a host name to every entry would turn Caddy's startup messages into rows.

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
| Fail the request (built, then removed) | One truncated line stops a shipper, or costs it the lines before the quote too |
| One reject with the rest of the body | The good lines after it are lost beyond 64 KiB |
| One reject for each remaining line (chosen) | No line is lost or invented, but the batching decides how many are quarantined |
| Reject its line, and go on with the next (built, then removed) | The lines of a field with `\"`, or of a body that was cut within a field, became rows |

| Option for a stray quote in a field's first line | Result |
|---|---|
| The field continues if the line has an odd number of quotes | `"5" disk"` is whole, and `"5" disk` may continue |
| Read `\"` as an escape | Misses writers that escape nothing |
| All later lines are ambiguous | One bad line, which 0.4.0 quarantined, costs a whole file |
| Those up to the last unmatched closing quote are, with any delimiter (built, then narrowed) | Two search terms with literal quotes failed a TSV log |
| The same, unless the delimiter is a tab (chosen) | TSV loads as before, and unquoted CSV with such terms is refused. A field that is cut between two bodies is missed |

| Option for such a field at the end of a file's chunk | Result |
|---|---|
| Remember the stray quote, and fail at the later chunk (rejected by reasoning) | The false rows are stored by then, and chunks are parsed in parallel |
| Read the file again after each stray quote (rejected by reasoning) | Quadratic for a compressed file |
| Give the parser the next 1 MiB, the limit of a record (chosen) | One more copy of 1 MiB for each chunk of CSV with quarantine. It is scanned only after a stray quote, and only its complete records count, since a cut field can look like the end of another |

A file is refused instead of quarantining those lines, as it is for a stray quote in a later line of the field. Its rows would otherwise depend on its chunks.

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
