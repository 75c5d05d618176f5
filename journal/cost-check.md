# The check of costs, and the bounds that came from it

Testers found six ways in which a query's cost exploded while its answer stayed right. The tests of this project compared answers, on tables too small for a cost to show.
`TestCostsAreProportionate` ([how to run it](../docs/internals/testing.md#the-check-of-costs)) compares each generated query between similar tables instead. All times here are CPU times on a shared, busy machine.

## The check

It uses real stores, because a test double of the store would have hidden the slices of retractions, and the slim segments that a query reads once it leaves its day file.
It reuses the driver's generators, and restricts a third of the queries to one client, URL or size of a random record, because no generator had a rare value. Its author knew the six bugs, but it has none of their queries.

On the code before the fixes it ran 500 queries without interleaved retractions, and 3 with them:

| Known bug | Found | Evidence |
|---|---|---|
| Interleaved retractions | Yes | All 3 queries: 18 to 52 times the CPU time |
| One client reads a whole projection | Yes | 4 queries: 3.6 to 7.5 times the disk bytes |
| A group of zeros | Only by accident | One ranking by bytes per status took 30 times the CPU time for 8 times the records. The comparison of sizes from 0 with sizes from 1, which was written for this bug, did not isolate it. |
| The mode of flat keys per group | Not as such | Rankings and modes of flat keys per group exceeded the ratio, one with over 36. With 12 customers, their cause may be the keyed exchange, and not the rounds of a step. |
| An expression on a whole dictionary | No | The same mistake showed for an expression of the time (35 times). No listed query combined a rare client with an expression of the URL. |
| A grouping that only day files refuse | No | Probably the tables have either too many URLs for an exchange on day files, or too few pairs. |

It found three more, which are fixed: [an overestimated leader](bugs/overestimated-leader-sent-its-group-whole.md), [spans in each column](bugs/each-column-of-an-exchange-repeated-the-spans.md)
and [a slow refusal](bugs/oversized-result-repeated-the-exchange.md). Two of its own first rules were wrong: a timeout on a busy machine is only a lower bound on the CPU time, and a condition on the size selects other records once the sizes are shifted.

These ratios remained in 400 queries, which ran after the six fixes and that of the leader. Nobody has tried to fix them:

| Query | Ratio | Known cause |
|---|---|---|
| Flat or tied URLs under a filter, ranked on day files | 3 to 7.5 times the segments' CPU time or disk bytes, mostly under 0.3 s | Not examined |
| A bill by day or month under an `OR` or a suffix | 3.6 to 4.6 times, at 0.2 s | Not examined |
| `extract(hour FROM ts)` on day files | Up to 32 times | The tables are in 1970, when an expression of the time is evaluated for each second. From 1973 on it is for each minute. |
| Any query with 10,000 spans per task | 30 to 50 ms and some hundred KB more | Each request lists the spans |
| `HAVING` or a ranking that keeps ties, on 32 MiB | Up to 48 times for 8 times the records, or 21 times after retractions | The search gives way to the keyed exchange |
| A keyed exchange of 16 slices or more | 20 to 50 times the disk bytes for 8 times the records | The scratch file, below |

## A limit on the cost of day files

| Option | Result |
|---|---|
| Count the matching rows on the segments first | Not built: it reads a column of every segment for each filtered query of a month. |
| Count the cells that a scan rejects, and stop when they are many | Not built: a scan prefetches its pages, so the bytes are read by then. |
| Charge each scan and each evaluation before it starts; once the charges exceed the cost of opening the segments, estimate those from the counts in their dictionaries | Chosen. A median of one client in 16 million records went from 281 times the segments' bytes to 1.0, and an expression of its URLs from 82 times their CPU time to under 2. |

The unit is a byte of cells, which took about 0.55 ns in the tester's scan of 704 MB. The other constants are estimates, not fits: 2 for a scanned row, 64 for a matching one, and 256 for an evaluation.
They favor day files, since a full scan of 6 bytes per record is abandoned only if under 6% of the rows match. Conditions count as independent. Patterns and expressions count as true, so a selective one alone never ends a scan.

The estimate chooses only between two sources of the same records, so it cannot change an answer. A task's rounds could already mix both.

On 4 million records, ten ordinary rankings and percentiles took the same CPU time as before, within the noise of 2 to 10 ms. Those that made the estimate read 0.7 to 0.8 MB more when cold.

## One pass for all rounds of a step

| Option | Result |
|---|---|
| Partition only the groups of a round | Not built: each round would still read every segment's group column and dictionary. |
| Keep the partitions in a scratch file | Not built: they hold codes, so each round would still read the dictionaries. |
| List the step's rounds in each request, and keep their reports in a scratch file | Chosen. 32 million records on 256 MiB took 20.5 s and read 3.3 GB, against 118 s and 21 GB. |

The file is valid if the scope, the ranges and every field of the request but its own round are equal, and its key spells all of those out. It is used only if it has a page for every part.
The first version read a round's pages together, and saved nothing in the small test: the reader also fetched the pages of other rounds between them.
A duplicate task writes its own file too. If it answered only its round, it would overtake the first copy each time, and no file would ever be finished.

A step whose subrequests exceed the limit on a request has a pass for each part of that size.

## One pass for all slices of an exchange

| Query on 4 million flat records | Slices | A pass per slice, s | Scratch file, s |
|---|--:|--:|--:|
| Maximum of the counts of pairs | 14 | 3.1 | 3.2 |
| `count(DISTINCT url)` | 19 | 3.8 | 3.2 |
| Top 5 pairs of a customer and a URL | 23 | 7.2 | 3.6 |
| Distinct clients per customer | 31 | 4.0 | 2.8 |

So the file is written from 16 slices on. Its entries are those of the whole range of hashes, and a slice takes each by the hash of its full key.
They are aggregated in chunks of all rows, so a group can have more entries than in a pass for one slice. A slice that has been narrowed three times therefore takes the pass.

## A search of its own for a group of ties

The search for all groups could have learned to resolve ties in key order, on segments and on day files. Package `topk` already does, for any filter, so a group becomes a filter.
That is exact if the group's keys are plain values, and the ranking has one key, a `k`, no minimum and no kept ties. The top 3 by bytes per status went from 62 times the CPU time of two separate queries to 0.6.

The sum of a group is only a hint. `max` would be a proof, but most totals of a day file lack it. A group with a few positive keys and many zeros still has all its keys read once, before it gets its search.
Each search has its own rounds, so the mode of flat URLs for 12 customers took 82 rounds, at 0.7 s.
