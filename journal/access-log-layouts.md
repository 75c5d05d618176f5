# One layout per access log

## Problem

Release 0.1.0 decided for each line whether its first field was a host, from the position of the ident's `-`. A forwarded list (`a, b - -`) made `a,` the customer, a peer address before the client became a customer, and a line whose client was `-` lost its host. Each loaded without a message, and moved bytes between invoices.

## Options

| Option | Result |
|---|---|
| Better rules for each line | Rejected without building. `10.0.0.9 192.0.2.1 - -` is a valid line of two layouts, and a client controls the forwarded field. |
| Detect from a sample of lines | Rejected without building. A follower may see one line now and a million after a restart, so one file could get two layouts. |
| Detect from the first record, refuse what is ambiguous, let the user declare | Chosen. |
| Compile the format to a regular expression | Not built: Go's `regexp` reports no failing field, which the error message needs. |

The matcher takes for each field the shortest value of its shape (word, number, list, text) that lets the rest match, with a bounded number of attempts per line. A property test checks that no escaped user name, target, referer or user agent changes the customer or the size.

## Wrong guesses

- "The first line decides" failed the test of killed loaders, whose files may begin with a bad line. With quarantine, lines without any sign of a request are now passed over.
- A further number after the size looked harmless. It is not: with three numbers after the request, either of the last two can be the size. Such a log is refused.
- Falling back from `%b` to `%O` for each NULL would have mixed body sizes with total sizes. The choice is made once per layout.

## What stays undecidable

A client's host name followed by a forwarded address looks like a virtual host followed by a client, and is read as that. Only `--log-format` can say otherwise.
