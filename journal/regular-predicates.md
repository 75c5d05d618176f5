# Regular expressions, `ILIKE`, `lower` and `split_part` as patterns

## Problem

[A `LIKE` on a day's dictionary](dictionary-predicates.md) took 0.4 to 1.6 s a day, and every other test of the URL 6 to 21 s, or 3 to 11 minutes a month. Those were derived columns: the interpreter ran on all 28 million texts,
whatever the other conditions left, no index applied, and a cut hour repeated it on each slim segment. The goal for a month is 6 s, or twice the time to read the columns.

All times are from setup D, on one pinned core of an Intel Xeon virtual machine with AVX-512, at a load average of 33 to 72 on its 32 threads. One binary varied by up to 1.7x. It has no counters of cycles.

## Limit

Direct reads of the four dictionaries ran at 1.5 GB/s, once at 0.9, on a disk that others used too. A day's URLs and key cells are 608 MB, or 0.40 s. A month then takes 12.5 s to read, and the goal is 25 s, or **0.8 s a day**.
For `%.mp4`, the trigram filters leave 281 MB for a sum and 347 MB for a percentile, so its goals are 0.37 and 0.46 s a day. At the 2.3 GB/s that this disk has reached when idle, all are a third less.

## Options

| Option | Verdict |
|---|---|
| A vectorized interpreter for blocks of texts | Not built. It would still read every text, and help neither rankings nor cut hours. |
| Any boolean expression as a kind of pattern | Not built. A `Program` is not shared between goroutines, must be interruptible, and tells no literal. |
| **The planner translates the test into a regular expression, and a pattern may be one** | Everything that serves `LIKE` applies, and workers need no knowledge of functions. |

`pgregexp.Table` is the complete automaton, of at most 256 states. A larger one stays a derived column, so a scan never has to interrupt a match. From the syntax tree come up to eight `LIKE` patterns that cover the matches.
If they are exact, the planner emits intervals and one `LIKE`, or the scan runs only their kernels. Otherwise they choose the groups and the texts for the automaton, which starts after the prefix that a text shares with the previous one.
The common prefix of 256 texts often decides the automaton, or a `GROUP BY split_part(...)`, and the block is then not decoded.

## Results

CPU ms of `count(*), sum(size)` on one evicted day, through HTTP. Old (`b5555074`) and new alternated three times, and all their answers were equal.

| Condition on the URL | Old | New | MB |
|---|---|---|--:|
| `LIKE '%.mp4'` | 610, 520, 410 | 320, 410, 520 | 281 |
| The same, p95 | 640, 380, 550 | 650, 560, 610 | 347 |
| `LIKE '%abc1%'` | 1,700, 1,530, 1,630 | 1,960, 1,650, 1,710 | 608 |
| `lower(url) LIKE '%.mp4'` | 5,950, 6,890, 8,080 | 1,160, 930, 950 | 601 |
| `~ '\.(mp4\|ts)$'` | 16,690, 15,650, 17,270 | 860, 650, 680 | 354 |
| `~ '/hd/[0-9a-f]+\.jpg'` | 12,380, 11,090, 12,230 | 2,300, 2,220, 2,230 | 377 |
| `~ '[0-9]{10}'` | 17,070, 18,180, 20,960 | 5,830, 5,390, 5,800 | 608 |
| `split_part(url, '/', 3) = 'video'` | 5,760, 6,140, 6,740 | 950, 820, 860 | 254 |
| `split_part(url, '.', -1) = 'mp4'` | 8,950, 8,600, 11,080 | 600, 550, 520 | 272 |
| `GROUP BY split_part(url, '/', 3)` | 4,970, 5,410, 6,800 | 1,360, 1,250, 1,230 | 622 |
| `length(url) > 100` | 5,090, 4,560, 6,940 | 5,920, 5,470, 5,340 | 654 |

`shardstat bench --queries month-unprunable --cold` on three days, with checked answers, in CPU ms: the p95 of the suffix took 2,960, 3,000 and 3,419 before, and 2,428, 3,097 and 2,018 after. Its totals took 2,530, 2,115 and 2,478, and then 2,885, 2,377 and 2,333.
**So the suffix has not become measurably faster, and misses its goal.** That window touches four dictionaries and two cut hours. By whole days, a month **extrapolates** to 13 to 29 s of wall time, against 11.5 and 14 s.

Two faults that profiles of the suffix showed are fixed, although those runs do not show a gain:

- The store counted as idle one second after a round had begun. The verification that follows a start then ran at full speed: it read 7 GB during a query of 10 s, and checksums took 40% of the core. It now takes 10%.
  The earlier figure of 1 s a day was from restarted workers and rounds of 10 s, so it probably includes this. Three days end too soon to show it.
- Single tests of hot keys counted as nearly free, but each page searches the lists of all levels. One sum spent 41% of its time on them, and then evaluated the whole dictionary anyway.

## What stands in the way

| Query | Shares of the CPU time |
|---|---|
| The suffix | About 40% texts and 55% cells. No symbol has over 16%: checksums of memory that the disk has just filled, the walk over the entries, the gather from the set of codes, and six kernels that decode cells. |
| An infix | 40 to 50% is the decoder, at 23 ns per text at best. That alone is 0.65 s a day. |
| A regular expression without a literal | 70% was the automaton, one dependent load for each byte. Four texts in lockstep might take 40% of that; not built. |
| Other expressions | The interpreter, at about 150 ns per text |

The suffix would need less to read: endings in the term index, at an estimated 0.3 bytes per record, which helps only extensions. The trigram filters distinguish cases, so `ILIKE` and `lower` read all texts.

## What failed

**A decoder without branches.** It had four passes over 256 texts: the vector walk of the suffix kernel, a copy of all codes and operands into flat arrays, one loop over all symbols, and masked loads that add the prefixes in registers.
It was correct, and I had estimated 41 cycles per text against 80. Alternated with the old one in 3,000 batches each, in ns per text at the 1st and the 50th percentile:

| Texts | Old | Four passes |
|---|---|---|
| URLs | 22.9, 29.2 | 21.1, 33.7 |
| IDs of one symbol | 10.5, 12.7 | 15.9, 21.3 |
| Addresses | 18.7, 22.9 | 19.1, 25.5 |

The three passes over entries cost 15 ns, as much as the mispredictions that they avoid. It has as many instructions as the old one, which decides on a busy machine. It was removed.

## Conditions of the translation

| Form | Is translated unless | Test |
|---|---|---|
| `lower`, `upper` | A literal has a letter of the other case; a regular expression has a bracket or a code | `TestRegexpTestEqualsTheProgram`, on both sides of each, with invalid UTF-8 |
| `split_part` | The delimiter is not one punctuation mark, a literal contains it, or the test accepts the empty text | The same |
| `left`, `right` | The constant has another length | The same |
| The `LIKE` patterns of a table | | `TestTableAgreesWithMatcher` |
| A prefix that decides an expression | | `TestDecidingPrefixHasTheValueOfItsExtensions` |

## Interactions

| With | What happens |
|---|---|
| A retry, a retraction, an old snapshot, a late record, the cutoff, a repair, a backup, a crash, a full disk | None: a result depends only on the text, and no format changes. |
| `ADD COLUMN`, NULL | All translated functions are strict, so NULL satisfies neither the pattern nor its negation. |
| A generated column with the same expression | It still replaces the expression. |
| A guard before a cast | It is now a stored condition, and those come first. |
| The memory budget | A query has at most 32 tables of about 64 KiB. A process keeps the last 64, outside the budget. |
| A node of an earlier release | It refuses the unknown field of the predicate. |
