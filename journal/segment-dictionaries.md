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
