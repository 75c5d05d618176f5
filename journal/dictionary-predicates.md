# Patterns and expressions on a day's dictionary

## Problem

A suffix of the URL took 13 s for three days, and slim segments had made unindexed patterns and `split_part` up to 3.4 times slower. The day file and each slim segment tested the texts again, through the page cache,
and an hour's texts are one in 14 of the dictionary. The machine was as in [cut-hours.md](cut-hours.md), so only neighboring runs are compared.

## Limit

A day has 28 million URLs in 415 MB, and 62 million cells in 175 MB. For `%.mp4`, the trigram filters leave 161 MB of texts. At 0.45 ms per MB, its columns take 150 ms a day, or 4.7 s a month, so the goal is 9.4 s.

## Each change

CPU ms for the dictionary of one day, cold:

| | `%.mp4` | `%.jpg` | `%7` | `%abc1%` | `%hd/live%` |
|---|--:|--:|--:|--:|--:|
| Through the page cache | 978 | 1,427 | 2,701 | 1,754 | 1,637 |
| Past it, with read-ahead; the last word of each text decides a suffix | 425 | 620 | 1,057 | 1,027 | 1,171 |
| A suffix on the compressed texts, in Go | 351 | 508 | 1,182 | | |
| The same with 16 buckets in the lanes of a vector | **168** | **238** | **783** | | |

| Change | Query | Before, s | After, s |
|---|---|--:|--:|
| One matcher per query and chunk, for the day file and all slim segments | `count(*), max(ts)` with `%abc1%`: a day | 15.8 | 4.3 |
| | The same: 3 hours; 5 minutes | 3.8; 1.4 | 2.8; 1.6 |
| The vector kernel, and trigram filters that exclude pages of cells | Totals and p95 of `%.mp4`, 3 days | 3.9, 3.9 | 1.9, 2.3 |
| An expression once on the dictionary, as runs or as a set of codes | `GROUP BY split_part(url, '/', 3)`, a day | 31.4 | 9.4 |
| | `lower(url) LIKE '%.mp4'`, a day | 29.7 | 8.3 |
| Count the cold pages of single tests | p95 of `%.mp4`, a day that ends at midnight | 3.9 | 1.0 |
| A projection of each value's count | Sum of `size % 16 = 3`, 3 days | 2.1 | 1.1 |

The shared matchers live in slots of the page cache that only their query knows. So their memory is counted, and no later query finds them.

## What misses

Three checked runs of `shardstat bench --cold` on three days, at a load of 80 to 130, with the other changes of that day:

| Query | Seconds |
|---|---|
| p95 of `%.mp4` | 3.25, 3.63, 3.62 |
| Count and sum of `%.mp4` | 3.03, 3.19, 3.46 |
| `size % 16 = 3` | 1.67, 1.32, 1.28 |

At a lower load, a whole day of `%.mp4` takes about 0.5 s, which **extrapolates** to 16 s a month; the runs above, cut hours included, would give up to 37 s. Of that, 30 to 45% are the texts, and the rest is the cells: the gather from a bitmap of 3.5 MB, the decoding of three columns, and checksums.
An infix that no index serves takes 1 s a day, two thirds of it in the decoder, at 28 ns for a text of 6 symbols. An expression takes about 200 ns per text in the interpreter.
A ranking of an expression of the key, and any expression in a cut hour, still read the slim segments.

[regular-predicates.md](regular-predicates.md) continues this, and has the measurement of the decoder without branches.

## Not built, and wrong guesses

- **An automaton on the symbols, for any pattern.** A text starts in the middle of a symbol of its predecessor, and packed digits have no table. It could only exclude buckets, and a frequent pattern is in most.
- **A decoder without branches,** in four passes, would take an estimated 47 cycles per text in place of 80.
- **Extensions in the term index** would answer `%.mp4` without a read. The index already takes its third of a byte per text, and it would not help another pattern.
- I expected a plain loop over independent buckets to be five times faster than decoding. It has 110 instructions per text, and gained a fifth.
- Deciding the pattern before the choice of the projection saved 4% of the bytes, and was removed. A small customer's page of cells has all of its directories.
- Counting every group of single tests as a cold page made a top-100 with an infix five times slower, because its keys have hot copies. The first tiers are now exempt.
- A matcher whose read of the term index had failed counted as decided, with no match. Sharing it between the day file and the fallback to the segments would have made that a wrong answer.
- The benchmark's p95 of `%.mp4` is the size of one popular object. `unprunable_totals_suffix` has the count and the sum, which any lost record changes.

## Interactions

| With | What happens | Test |
|---|---|---|
| A retraction, an old snapshot, a late record, the cutoff | None: the dictionary has the keys of all batches, and a result depends only on the text | `TestDay...` in `driver` |
| A damaged page, a canceled round | A group is marked only once it is complete | `TestPatternOnSlimSegmentsAndTheirDictionary` fails each read in turn |
| A repair that replaces the dictionary | A matcher belongs to one opened file | |
| The memory budget | An evicted matcher is computed again. Runs and sets are reserved, or the segments answer | The same, with a cache of one byte |
| A segment with under one in 32 of the texts | It reads its texts one by one | The same, on both sides of that bound |
| An expression that fails for a text; a token's row condition | The segments answer | `TestDay...`; the tests of restricted tokens |
