# A grammar for every field

## Problem

Fifteen small inputs from ordinary programs were stored wrongly or refused by 0.3.0, most with default options. HAProxy's status `-1` made the client's port the status. A syslog header made `Mar` the customer. `%{%z}t` was ignored. A client's spelling of the host made three customers. Two Caddy requests gave 17 records.

They had five causes:

1. Fields had loose shapes, and the matcher backtracked until something fitted. The request could contain quotes and the user name anything, so one of them absorbed whatever did not fit.
2. Vendors' definitions were assumed and not read. CloudFront's real-time log swaps the meaning of `x-host-header`, and Apache's `-` is 0.
3. A `%{FORMAT}t` was only counted for spaces, and its text went to the parser that guesses.
4. A host lost only its port, and only in Apache and nginx logs.
5. A JSON field that a record lacked was NULL, whatever the reason.

## Options

### Matching

| Option | Result |
|---|---|
| A special case for each input | Rejected without building. That is how the two matchers and five fragment rules came about. |
| Strict grammars, first match wins | Rejected. A client can send `a b` as a header. If the grammar denies that, the only match left is the one in which the client's text is the next field. |
| Grammars with two levels, and all matches | Chosen. What a server *can* log decides whether a line is ambiguous, and what is *expected* decides whether it fits. |

One matcher remains. Its fast path accepts a line on which each field has one possible end, and the search of all matches does the rest. `FuzzLayouts` compares the two. The first-match matcher, the rules for NUL within a server's field, for excess digits of `$msec`, for a trailing backslash and for a second record in a declared layout are gone, as are the rule sets of 0.1.0 and 0.2.0. The rules for the user name stay, because it is free text in the standard layouts.

`TestNoFieldAbsorbsAnother` draws 3,000 layouts of ten fields with five separators. Each line must give its values, also when padded, and must be a bad record with one field more or fewer. Its free-text fields are quoted. For unquoted ones the property is false, and the manual says so.

### Padding

Squid pads with spaces, and nginx writes nothing for some variables. "Padding first" reads `200  Mozilla (X11)` with an empty host as the host `Mozilla`. "Empty first" is the bug. Both readings go through the ambiguity rules, so the number of words usually decides, and otherwise the line is a bad record.

### Headers

0.3.0 chose the syslog header from the first record, and only if that did not match the layout, which it did by absorption. Headers are now recognized on each line, without a regular expression for the common ones.

### A misspelled `--map`

| Option | Result |
|---|---|
| Every mapped field in every record | Rejected. Shippers omit empty fields, and many drop a batch that gets 400. |
| A marker such as `FIELD?` for optional fields | Rejected. CSV headers end with `?`, and `--ignore COLUMN` already meant "this may be NULL". |
| Time, object and size in every record; others at the beginning of a file | Chosen. The first half also refuses the lines of other loggers, for any program. |

An HTTP batch with a misspelled field for another column has the same bytes as one whose records omit an optional field, and gave NULL at first. Since an optional field can be declared, its records are now bad ones, which quarantine keeps. The price is that a shipper of 0.3.0 must declare its optional fields. Remembering verified fields on each worker would have failed rarely and unpredictably, after a restart.

### Caddy

Skipping every entry whose logger is not `http.log.access` would silently drop all records of another program that uses the same logging library. Only Caddy's own loggers, and entries with neither a request nor a status, are skipped. Caddy with debug logging and five requests wrote 30 lines, which gave five records. HAProxy 2.6 with `option httplog clf` and `option logasap` was checked the same way.

## Speed

`BenchmarkParseBody` on one core, in nanoseconds per record. The two versions ran alternately on a shared machine.

| Input | 0.3.0 | Now | Ratio of the medians of 60 runs | Ratio of the fastest runs |
|---|--:|--:|--:|--:|
| CSV of integers | 406 | 408 | 1.00 | 1.00 |
| CSV of URLs | 621 | 607 | 0.98 | 0.89 |
| JSON lines | 915 | 979 | 1.07 | 1.07 |
| JSON array | 1,285 | 1,334 | 1.04 | 0.97 |
| Combined log, detected | 1,215 | 1,159 | 0.95 | 0.96 |
| `vhost_combined`, declared | 5,276 | 1,435 | 0.27 | 0.22 |
| W3C | 804 | 853 | 1.06 | 1.00 |
| Cloudflare | 920 | 973 | 1.06 | 1.02 |

The load average was 22, and an earlier series gave up to 1.11 for JSON lines. A declared layout is faster because it no longer runs two matchers.

The first version was 40% slower on a combined log and on JSON. A closure for an error message allocated once per record, and fields whose grammar cannot contain their separator were searched for a second end.

## Wrong guesses

- Removing a header from every line looked safe. If the layout begins with a client's header, the client can send a syslog header, whose removal moves the other fields. Such a layout skips headers only if the first record has one.
- A path that may contain spaces was checked only at its end, and absorbed the field before it.
- Padding was first to be allowed only before numbers. But the padding of a left-aligned address precedes any kind of field.

## Other examples of the same kinds

About 170 further inputs, and the output of nginx for 23 requests in 13 layouts, were loaded by this version and by 0.3.0. Six kinds were still wrong.

| Input | Result | Cause and fix |
|---|---|---|
| `%{%FT%T}t.%{msec_frac}t+09:00`, `%{%F %T+09}t`, `%{end:%FT%T}t%{%z}t` | UTC; 0.3.0 had the last two right | A zone counted only in a few spellings, within the braces, and for its own moment. It is now a property of the pattern, also from the text that follows, and the begin and the end share it. An abbreviation within the braces is refused. |
| Any log with `level` and `msg`, and `--map trace=request.id` | Lines without a request were skipped silently | Every field below `request` counted as Caddy's. Only its own two do now, and an entry with an object or a size is never taken for another logger's. |
| `%T/%D`, `%s %>s`, `"%U" "%q"`, an IIS stem with `?` | Whole seconds, the status before a redirect, no query | The first directive of a name won. The most precise one does now, but an integer column keeps `%T`, or a file that loaded would be refused. |
| `$host:$server_port` without a host; `X-Forwarded-Host`; Envoy's `authority` | The customer `:80`; the client's spelling | A port alone is NULL, and the list of host fields is longer. |
| `web-1  \| ` before a line declared as `combined`; gunicorn on a Unix socket | The container as the client; refused | The grammars were reversed: no server logs an empty ident, and one logs an empty address. |
| An envelope with three stored fields around elements with two | One row without an object | Only the numbers of fields were compared. An element that has the only object or size is a record too. Refusing any element with a field that the record lacks was rejected, because a list of tags with a `name` would refuse ordinary records. |

`FuzzLayouts` also found a panic with NUL as a separator, which the matcher took for the end of the line. Such a format is refused. A second panic needed a layout that matches the empty text after a NUL.

Left as they are: the file name that `grep` puts before an address becomes part of `client_ip`, since a detected layout allows any forwarded address there. Akamai and Google omit an empty path or a size of 0 from JSON, and such a file needs `--ignore` for that column, which the refusal says.

## Other values

A size of `-` as 0 moves the median of real logs: from 12,292 to 10,566 for 10,000 lines of Apache with 669 such sizes, and from 4,982 to 4,313 for 1,536 lines with 139. Sums do not change.

## Interactions

| With | Result |
|---|---|
| A retry, a late request | A batch is identified by its body and options, whose description is unchanged, so other values do not make it a new batch. |
| A load of an earlier release | It is recognized by its bytes and keeps its values. `ValueVersion` makes `--replace` parse it again. Comparisons of rows use canonical hosts. |
| A retraction, a pin, an old snapshot, a repair, a backup, a restore, a crash, a full disk, a reused name | None: a parse has no state. A line that a full disk has cut is in [its own entry](bugs/line-fragment-is-misread.md). |
| The expiry cutoff, a late record | The interpreted time is compared. A repeated message that has expired is one reject. |
| `ADD COLUMN` | The next parser fills it, also from a partition. Record hashes do not change, except by a partition field that now fills a column. |
| The memory budget | A repeated message adds up to 10,000 rows, after which the reservation and the batch's size are checked. At first they were not, and 64 KiB of input could become gigabytes. |

## Record hashes

The loader compares files by a 64-bit hash per record; `RecordHash` has the definition. A sum over named fields ignores their order and the choice of CSV or JSON. A sum over the values alone would also survive a renamed header, but would equate two records whose numbers are swapped. A line of an access log is hashed as text, because its fields depend on whether the layout is declared. Akamai's `reqId` is not used as a request ID: with 32 bits and 1,200 requests a second, two would be equal within one second about every two hours.
