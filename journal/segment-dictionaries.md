# Dictionary encoding of segments

## Problem

Any column can be a key, a ranked value or a filter. A key needs its values in hash order with counts, and a ranked
value needs them in value order with cumulative counts. The budget is 16 bytes per record for four integer columns,
indexes included, and about 1 ms of CPU per 10^6 records for a whole query.

## Options

Only the last was built. The other sizes are estimates on paper, for 10^6 records with 332,000 distinct keys.

| Design | Bytes per record | Objection |
|---|---|---|
| Codes in value order, and a stored hash index on every column but time | about 17 (estimate) | Over budget. A windowed heavy-hitter search must count into an array as large as the dictionary. |
| The same without stored hashes | about 15 (estimate) | A scan in hash order makes one random read per key. |
| Codes in frequency order, with a permutation to hash order | not estimated | Every lookup and every hash-range scan goes through the permutation. |
| Two kinds of column: sorted, or hashed in two frequency tiers | 15.1, and 31.7 with URLs (measured) | The builder has to guess a column's use. |

With two tiers in hash order, a code is the dictionary position, so no permutation is needed. The first tier's counters
take 32 KB. The second tier's largest count bounds every key in it, which lets a search for heavy hitters skip it, and
usually proves that one-byte counters cannot overflow. Timestamps are dictionary-encoded too. That costs about a byte
per record, and in return every row value fits a 32-bit lane, so one set of kernels serves all types.

## A wrong guess

The first rule called a `bigint` column an identifier if the median of its *distinct* values lay above 1/32 of their
range. It was right at 10^6 records. At 14 million, the distinct response sizes fill their range, the column was hashed,
and a median over a 12-hour window of 10^8 records took 62 ms of CPU. The rule now uses the 90th percentile of the *rows*,
which does not move with the segment's size: 3.9 ms.

What a wrong guess costs, per 10^6 records:

| Query | On the suitable kind | On the other kind |
|---|---|---|
| Unfiltered mode | 45 µs (object ID) | 2,670 µs (size) |
| Unfiltered median | 27 µs (size) | 53 µs (object ID) |
| Median over 12 hours | 188 µs (size) | 4,290 µs (object ID) |

Choosing the kind from the queries that a table receives would remove the guess. It was not tried.

## Building

| Change | Effect at 10^6 records |
|---|---|
| One sort workspace for all columns, and ranks from a bitmap for narrow integers | 216 to 125 bytes allocated per record. The two were not measured apart. |
| Merging text dictionaries in order, instead of hashing and sorting them again | 346 to 174 ns per record, single runs; later runs of the new code took 205 to 248 |
| Touching hash slots and texts ahead of their use | None: 449 to 524 ns before, 463 to 705 after. Removed. |
| Packing bits with 32-bit stores | None: 119 to 210 ns before, 126 to 152 after. Removed. |

Small segments have every index. A 10-record build takes 12 µs, which did not justify a second format.

## Ranking a hashed column

Evenly spread measurements look like identifiers, and are hashed. Their filtered percentiles had a p99 of 566 ms on the test bed. Each row's code was converted to its ordinal through a table
of 4 bytes per distinct value: a cache miss per row, and heap that stayed for as long as the segment was open, up to 400 MB per day at production size.

The table is gone. A bracket's codes are marked in a bitmap from the stored codes by ordinal, and so are the codes below it, unless so few rows are selected that reading their numbers is cheaper.
Samples, minima and maxima compare the numbers themselves. p50 and p99 in ms on 1,000 workers x 10^6 distinct values, one run of 60 queries each:

| Median of | Table | Bitmaps (kept) |
|---|---|---|
| half a day | 475, 979 | 159, 186 |
| one customer (1.3%) | 71, 85 | 94, 110 |
| the analyst's filters and windows | 142, 673 | 114, 371 |

A small selection loses, because it pays for a bitmap of the dictionary's size. Storing the ordinals in the segment would serve both, but would add an estimated 0.8 bytes to a Zipf record's 15.0, against a budget of 16.

# Format 2: one kind of column, and compact encodings

Everything above describes format 1. On a 14-column log it took 110 bytes per record, against a goal of 50: each distinct text had an 8-byte digest, texts were only front-coded,
and hashed columns made ties, ranges and percentiles slow. All figures below are bytes per record of one segment of 2^22 rows (10^6 for `zipf` and `analyst`), from `BenchmarkMerge -v`. Times were taken on a shared, overloaded machine.

## Codes in value order everywhere

Format 1 rejected this design because its hash index was too large. The index is small if it stores neither the hash nor the code: Elias-Fano slots, two more bits of the hash, and the code without its low 4 or 6 bits.
That is 20 to 22 bits per value instead of 64. A lookup hashes 16 or 64 neighbours again, and took 2.6 µs on cache-cold URLs, so the most frequent values keep their full digests in a list of their own.

| Not built | Why |
|---|---|
| No dictionary for unique texts | A request ID takes 10.0 bytes with a sorted dictionary and would take about 9 without. The dictionary gives ties, equality filters and one code path. |
| No hash index for values that occur once | One candidate that is rare in one segment would decode that segment's whole dictionary. |
| Tails of dictionaries in hash order | Front coding is lost: 29 against 22 bytes per URL in the prototype. |
| One size per run, with exceptions | The prototype saved 0.2 bytes on `wide` in key order, and every kernel on sizes would need a second form. |

## What each step gained

| Step | `wide` | `cdn` | `analyst` | `zipf` |
|---|--:|--:|--:|--:|
| Format 1 | 110 | not measured | 31.7 | 15.1 |
| Sorted codes, key order, hash index, scaled numbers, symbol tables with packed digits | 55.9 | 21.1 | 22.6 | 17.1 |
| Huffman-coded counts | -1.6 | -1.1 | -0.6 | -0.5 |
| Huffman-coded gaps in number dictionaries | -0.7 | -0.6 | -1.0 | -1.0 |
| Huffman-coded key codes in runs | -0.9 | -1.0 | | |
| The same for `asn` and `user_agent` | -1.2 | | | |
| Batch as a difference from the usual one at that time | -1.0 | -1.0 | -0.8 | -0.8 |
| First symbol implied by the header byte | -1.0 | 0 | 0 | 0 |
| The odd digit of an ID implied by the header byte too | -0.6 | 0 | 0 | 0 |
| Time order where the key does not determine the customer, which drops the run index | | | -2.7 | about -2 |

The prototype's best text encoding, front coding with FSST, took 21.8 bytes per URL. Packing runs of hexadecimal digits makes it 18.0. A table cannot learn them: 255 symbols cover fewer than the 256 pairs of digits.

`analyst` misses its goal of 16. Its 17.5 bytes, before the indexes for sums and patterns, are: URL text 6.2 (4.2 of them random digits), URL codes 2.5, hash index 1.4, times in microseconds 4.2, sizes 2.5, the rest 0.7.
Two designs were measured: key order (22.6, before the later steps), and Huffman coding of the time codes as well (17.2), which slows every cold window.

## Tried without gain

| Change | Result |
|---|---|
| Reusing a symbol table for up to 8 chunks | URLs 0.15 bytes per record larger, and no gain in time that the noise let me see. Removed. |
| 7 training rounds, twice the sample, or less weight for single bytes | Within 0.1 bytes per record |
| Capping a symbol's gain at 3 bytes | URLs 15% larger |
| Huffman coding wherever it saves 2.5 bits per value | It took in `response_bytes` of `cdn` for 0.45 bytes, at 3 ns per value in each cold scan. It must now also save a quarter. |

## Decoding texts

The first layout kept each symbol's digits right after its code, so finding the next code waited for two loads, and the branch on digits was mispredicted about twice per URL.
Codes now precede all operands, and an AVX2 kernel writes digits for every symbol without a branch. Nanoseconds per text, 10^6 texts:

| Texts | First layout, in sequence | Now, in blocks | First layout, at random | Now, at random |
|---|--:|--:|--:|--:|
| URLs | 39 | 15 | 474 | 228 |
| 16-digit IDs | 16 | 8 | 369 | 121 |
| IPv4 addresses | 17 | 10 | 258 | 138 |

The load differed between the two runs. In a segment of 2^22 rows, a URL at random took 790 to 890 ns with either, because it is a chain of cache misses.

## Building

| Change | Effect on `wide`, ns per record |
|---|---|
| Touching slots and texts in batches, pooled buffers, a hash table sized from the sample | Build of 250,000 rows: 2,476 to 2,338; 1,440 to 940 bytes allocated per record |
| No symbol tables in small segments, and a smaller sample | Build of 100,000 rows: 974, at a lower load. The output has 111 instead of 59 bytes per record until it is merged. It now applies only to segments that stay in memory: those that are logged and replicated doubled a backfill's traffic. |
| A tree of losers with offset-value codes in place of a binary heap | Merge of 40 inputs: 1,140; the heap took 1,049 for 16. They were not compared at equal fan-in. |

A merge's profile is flat: a third encodes texts, a third merges dictionaries, and the rest is random access to rows.

The goal of 200,000 `wide` records per second and core allows 5 µs for both copies. A backfill of 2 x 10^7 records cost the two workers 8.7 µs per record, or 115,000 per second,
at a load average of 22 to 38 on 32 cores: about 2.5 µs for the one build, up to 2 for each copy's merge, and the rest for decoding, the log and the collector. No function has over 7% of that.
Reaching the goal takes a merge that is not repeated on the second copy, which would then have to be sent the merged file.

That merge is now shipped; see [backfill.md](backfill.md#merging-once).

## Paying for later indexes

Stored hashes, terms, subsets and ranked codes added about 4 bytes per record to `cdn` and 0.5 to `wide`. These changes took some of it back, in bytes per record of 2^22 rows:

| Change | `wide` | `cdn` |
|---|--:|--:|
| Nearly constant pages as gaps and exceptions. A Huffman code takes a whole bit for each count of 1 and each punctual row's batch. They decode in 1.3 ns per value. | -0.31 | -0.14 |
| An odd hexadecimal digit always as a literal, which often joins a symbol | -0.32 | -0.21 |
| A training sample of up to 48 KB instead of 24 | -0.07 | -0.09 |

Other weights for single bytes and for symbols with digits, more training rounds, and chunks of 2^15 or 2^18 texts gained at most 0.1 bytes per text. Compressing the status and the method would save an estimated 0.5 bytes on `wide`, but slow every cold filter on them, so it was not built.

| Bytes per record, without summaries | Key texts | Key codes | Key hashes and their index | Times | Sizes | Rest | Total |
|---|--:|--:|--:|--:|--:|--:|--:|
| `analyst`, 10^8 a day, 2^22 rows | 4.7 | 2.8 | 1.3 | 3.2 | 2.6 | 0.7 | 15.3 |
| `analyst`, 10^6 a day | 6.3 | 2.6 | 4.2 | 4.2 | 2.5 | 1.0 | 20.8 |
| `cdn`, 10^8 a day | 8.3 | 0.3 | 4.0 | 3.0 | 2.6 | 2.9 | 21.1 |
| `wide`, 10^8 a day | 14.3 | 0.1 | 2.3 | 3.1 | 2.6 | 26.4 | 48.8 |

`analyst` meets its goal of 16 at production size. At 10^6 records a day, its times are further apart, fewer rows share a key, and 2.6 bytes go to the hashes that a top-k over small workers needs; without those it would still take 18.1.
The rest of `wide` is mostly the request ID (9.4) and the client address (8.7). With the 3.2 million rows that 1 GiB can merge, `wide` takes 49.3 and `cdn` 21.4.

## `analyst` at 10^6 records a day

**Roofline.** Sorted times in microseconds have 17.8 bits of entropy each at this density, and the URLs have 4.2 bytes of random digits per record. With the key codes, the sizes and the customers as they are stored, that is about 12.7 bytes.
Without any index, the present encodings take 15.3, which leaves 0.7 of the 16 for indexes.

Both designs were built, and measured with `BenchmarkMerge/analyst`:

| Design | Bytes per record | Cost |
|---|--:|---|
| As it is | 20.77 | |
| No stored hashes | 18.13 | A top-k decodes and hashes the text of every key that it lists. |
| Pure time order, without partitions by customer. The time codes vanish (1.81), and the customer's grow (0.99). | 19.95 | A customer filter reads the whole column, which took [3 to 7 times as long](row-order.md#options). |
| Both | 17.30 | |

Neither reaches 16, so neither is kept. The next 1.55 bytes are the hash index, without which every verification would decode the whole dictionary. The queries were not timed again for these designs.

## Size and speed of format 2

`go test ./internal/storage/segment -run '^$' -bench 'Build|Merge'`, on one core of an AMD EPYC (Zen 5) virtual machine that other jobs overloaded.
Times are from one run; runs differ by up to a factor of 1.7. With `-v`, the merge lists the size of each section. Segments of 2^22 rows are from a shard with 10^8 records a day.

| Dataset | Rows of the merged segment | Bytes per record | Build of 50,000 rows, ns per record | Merge, ns per record | Merge memory, bytes per record |
|---|--:|--:|--:|--:|--:|
| `wide` | 2^22 | 48.8 | 2,110 | 2,010 | 42 |
| `cdn` | 2^22 | 21.1 | 1,280 | 800 | 39 |
| `analyst` | 2^22 | 15.3 | | 570 | 39 |
| `analyst` | 10^6 | 20.8 | 790 | 640 | 52 |
| `zipf` | 10^6 | 12.9 | 320 | 320 | 39 |
| `uniform` | 10^6 | 23.2 | 340 | 390 | 39 |

Smaller segments share fewer values: a worker with `--memory 1GiB` merges `wide` to about 3.2 million rows, at 49.3 bytes per record.
A segment of 10 records with four columns takes about 30 µs and 2.5 to 3 KB.
