# The format and the build of day files

## Problem

A month is 720 segments per worker, each with its own dictionaries, and a filtered ranking or percentile over it took tens of seconds ([baseline](month-baseline.md)).
A prototype showed that sorted projections with weight tiers can do it in about a second. But it named the columns of `cdn`, had only 32-bit values and no NULLs, never read a text,
and sorted in 10 GB of memory. The real format had to suit any table, and be built in 10 CPU minutes within the 150 MiB that merges have in a worker of 1 GiB.

All times are CPU times on one core of an Intel Xeon virtual machine with AVX-512, whose 32 threads had a load average of 20 to 80. They vary by up to 30%. Sizes do not vary.
The commands are `BenchmarkBuild` and `BenchmarkScan` in `storage/dayfile/daybuild`.

## Pages

### One page for all columns

The plan was one section per column, so that a scan reads only its columns. The sizes argued against it before it was built:

| Column of the key cells of `month` | tier, cluster | key | status, cache status | size | hour | count | All |
|---|--:|--:|--:|--:|--:|--:|--:|
| Bits per cell | 0.0 | 1.7 | 2.7 | 11.3 | 5.6 | 1.0 | 22.5 |

A scan that nothing prunes needs all but the hour, so separate columns would save it a quarter of the bytes. A lookup would take up to six reads in place of one, and the system calls for
its one read are already over a third of its cold time. So a page has all columns, and only the decoding is per column. A narrow projection is the way to read fewer bytes.

### Encodings and page sizes

The prototype packed blocks of 256 values from their minimum. The product has a cascade of runs, differences and a split into typical values and outliers. Each level must save a number of bits per value, its *penalty*.
The table has the key cells of one day of `month`, rewritten in each way. A scan filters on the status and decodes three columns; the times are the best of 5, cold and warm, in ms.

| Penalty, bits | Cells per page | All 62M cells: bits per cell | Scan | 2,000 lookups | Heavy 3.6M cells: bits per cell | Scan through the cache | Scan past it |
|---|--:|--:|--:|--:|--:|--:|--:|
| **0.25** | **2,048** | **22.6** | 417, 326 | 46, 13 | 24.3 | 33, 14 | 23, 16 |
| **1.5** | **2,048** | 25.6 | 409, 295 | 46, 12 | **26.6** | 27, 11 | 20, 15 |
| 4 | 2,048 | 34.4 | 380, 274 | 51, 12 | 32.3 | 30, 11 | 21, 18 |
| Only packing | 2,048 | 50.2 | 415, 323 | 53, 10 | 63.3 | 41, 12 | 28, 21 |
| 0.25 | 1,024 | 22.9 | 485, 360 | 38, 17 | 24.5 | 25, 17 | 26, 17 |
| 0.25 | 512 | 23.8 | 641, 425 | 44, 26 | 25.2 | 34, 32 | 35, 24 |

- I expected the cascade to trade time for space. It is less than half the size of plain packing, and no slower, because each byte that is not read saves as much time as the levels cost. So filters run on decoded values: a kernel for the packed form would apply to few columns.
- The large projections take the smallest form. The small ones, which most queries read, take a penalty of 1.5. That costs `cdn` 0.15 bytes per record.
- Smaller pages make warm lookups slower, because the directories grow. Only the hash index has 512 cells, since its cells take 6 bytes.
- Copying a cold scan's pages into the cache made it 40% slower, and saved a warm one 15 to 25%. Scans of more than 256 pages bypass it.

The cascade is what lets the key cells keep the hour: they take 1.8 bytes per record, against 2.2 in the prototype without it. The value cells take 1.8 against 3.5.

### Skipping

The directories have only the minimum and the maximum of each column, and no sort keys. A page that spans a change of a leading column has wide bounds in the later ones, so a lookup can meet
a few pages too many. Ending pages at changes of the tier, the hour or the bucket removes most of those: 2,000 lookups read 2,048 pages. In return, any condition on any column skips pages by one rule.

### Scan times

For one day of `month`. A cold run starts with nothing in either cache.

| Read | MB | Cold, ms | Warm, ms |
|---|--:|--:|--:|
| All key cells, read and verified only | 175 | 151 | 79 |
| The same, with an `OR` of two columns, and two columns decoded | 175 | 391 | 256 to 303 |
| The heavy key cells, filtered, three columns | 11 | 25 | 18 |
| One small cluster in all tiers | 0.2 | 1.6 | 0.3 |
| 2,000 keys | 13 | 33 | 17 |
| 2,000 hashes | 9.5 | 31 | 11 |
| The texts of 1,000 heavy keys | 0.2 | 2.2 | 0.5 |
| The code of one text | 0.4 | 2.1 | 0.02 |

The floor of a full scan is its first row, which is mostly the kernel's copy. Decoding and filtering add 3 ns per cell, in about a dozen passes of 0.15 to 0.3 ns. Each writes 16 KiB of 64-bit values,
so they probably run at the speed of the second-level cache. Lanes of 32 bits for narrow columns, or fusing the passes, might halve that, and were not tried. The largest part of a cold lookup is its two system calls.

| Change | Gain |
|---|---|
| Decode only the range of cells that a condition has left | 2,000 warm lookups: 20.5 to 15.5 ms |
| Permutations from tables in place of `VPEXPANDQ` and `VPCOMPRESSQ` | None that showed through the noise. I had blamed the shuffle port. |
| A vector division for decimals | 3.1 to 1.2 ns per value |
| Portable loops that work a word of the bitmap at a time | The `OR` scan without AVX-512: 1,650 to 990 ms |
| AVX2 kernels | The same: 865 to 372 ms |
| Vector filters on the entries of directories | Listing one cluster's value cells, cold: 3.4 to 2.1 ms |
| Seeking the next of many ranges from the last one; reading a segment's cold pages of numbers together | Not measured alone |
| Huge pages for the heap that the page cache grows into | Not kept. Page faults were a quarter of a cold percentile, but four cold queries gained between nothing and 30%, which is within the noise, and an idle worker would keep more memory. |

## Projections

Bytes per record for one day. `wide` has half the density of the others, and 72% of its records have a URL of their own.

| | `cdn`, 10^8 | `month`, 10^8 | `wide`, 5 x 10^7 |
|---|--:|--:|--:|
| Segments | 21.1 | 32.2 | 50.0 |
| Key dictionary | 4.46 | 4.36 | 12.5 |
| Totals, outlying rows | 0.63 | 0.91 | 2.7 |
| Key cells | 1.78 | 1.74 | 3.7 |
| Key by hash, hash by key | 1.81 | 2.22 | 5.4 |
| Heavy cells, bounds, hot keys | 0.89 | 0.81 | 0.6 |
| Value cells of the size | 1.81 | 1.77 | 3.8 |
| Its histograms | 0.36 | 0.28 | 0.7 |
| The latency | | 3.7 | 5.4 |
| The client, with its dictionary | | 9.4 | 11.6 |
| **Day file** | **11.7** | **25.2** | **46.3** |
| Build, CPU s | 188 | 430 | 344 |

`month` and `wide` were measured before the changes to the hash index and to the penalty below, and `month` also before that of the outlying rows and of the sampling.

- **An hourly histogram with every filter column** came last, and is not in the table: 0.34 bytes per record for the size in `month`. A percentile with `status = 200 OR customer = ...` over half a day took 1.3 s, and no histogram had both columns and the hour. Its gain was not measured.
- **Still uncovered.** A percentile of the latency under a bound on the size reads all its value cells, 4.5 s for three days. Cells in the order of the size would take an estimated 3 more bytes per record.
- **Clusters in the hash index.** A lookup needs the key's cluster to find its cells, which took 12.9 of the index's 57 bits per key. If the keys start with the customer, the pages' bounds on the key find them alone. The build measures that for each tier, and then stores no cluster: 2.07 to 1.61 bytes per record.
- **Outlying rows.** My first range of punctual times extrapolated an even rate. Concurrent writers commit whole batches minutes out of order, so it made 3.3% of the rows outlying, where 0.7% are late. The margin is now a twelfth of the segment's span.
- **The zone in place of the key.** The cells of the latency and of the client have the zone, at 0.8 and 4.3 bits. The key would take an estimated 10 to 25. A pattern that splits zones then falls back to the segments.
- **Sizes decide, not estimates.** Each projection is computed into a scratch file first, and copied to its part only if it has few enough cells and fits the share. That costs one more write of about 7 bytes per record, and needs no model of compression.
- **The share.** With its texts moved to the dictionary, `cdn` adds up to about 25.6 bytes per record, against a goal of 26. `wide` misses that of 58 by far: about 82, and 65 without the client and the latency. A share that would meet it leaves `wide` without percentiles, and `month` without its second families, so the default favors speed, and `unprojected_columns` the disk. An index of truncated hashes would save `wide` about 2 more, and was not built.

## The build

Every projection is one generic step: derive columns from the cheapest earlier table, pack the sort columns into words, sort and combine. The alternatives were special passes, such as one that fills all histograms at once.
They would be faster, but the generic step is within a third of the budget for `cdn`, and a new projection is one line.

| Step for `cdn` | CPU s |
|---|--:|
| Dictionaries, the translation of the rows, and the first totals | 49 |
| Other totals | 10 |
| Tiers, hashes and key cells | 57 |
| Heavy cells and bounds | 30 |
| Value cells | 23 |
| Histograms | 21 |

With a budget of 105 MiB and a page cache of 8, the live heap peaked at 113 MiB, and the scratch files at 1.2 GB (2.4 GB for `month`).

- The rows are translated once, into a scratch table. Translating in each pass would keep up to 60 MB of a segment's dictionaries beside the sort.
- A small cache of recent keys combines most records of a histogram before they are sorted.
- Choosing an encoding from the widths of all values took a tenth of the build. A sample of 160 gave the same sizes on the benchmark's sequences, and with packing narrow values together it halved the time of encoding.
- Sorting 16,384 items and moving 65,536 between yields left 1.6% of the time in intervals of over 2 ms. With 8,192 and 16,384, the only such intervals that add up are those of training a table of symbols, as in a merge.
- A build of 100 rows allocated megabytes of buffers. That only showed in the simulation, which runs without a collector. They are pooled now.

## Interactions

| With | Effect | Test in `daybuild`, unless named |
|---|---|---|
| A retry, a request that is an hour late | None: the input is the committed batches of a sealed extent. | |
| A retraction, a pin or an old snapshot | The projections cover the spans that the manifest names, and the dictionaries all batches. Other spans get a new plan. | `TestProjectionsEqualNaiveGrouping`, `TestBuildReplacesOnlyMissingAndStaleParts` |
| The expiry cutoff | A time condition of [the queries](day-file-queries.md). | |
| A late or future record | Is in the hour of its own time, and among the outlying rows. Times may be any 64-bit number. | `TestProjectionsEqualNaiveGrouping` |
| `ADD COLUMN` | The column is NULL in the earlier batches. One that no batch has is not in the manifest. | The same; its batches lack random columns |
| A drop and a reused name | Parts belong to an extent, and name columns by ID. | |
| A repair, a restore | The segments may get other boundaries. The plan has every decision that depends on them. | `TestBuildResumesAfterAnyFailedWrite` |
| A crash at any step, a full disk | Finished parts remain, and scratch files are removed. The manifest is last. | The same, and `TestBuildStopsWhenItsContextEnds` |
| A part of another build, a damaged page | The read fails. | `TestFileRefusesPartsOfAnotherBuildAndDamagedPages` |
| A fault in the build | A fingerprint or a total differs, and no part is written. Minimums, maximums and bounds have no such check. | `TestCheckerFindsEveryKindOfWrongCell` |
| The memory budget | Shorter runs, and more passes of the merge. | `TestBuildStaysWithinItsLeastMemory` |
| Sums that overflow, negative values, NULLs | No sums; bounds of the positive parts; a number above all values. | `TestProjectionsEqualNaiveGrouping` |
| Keys with one hash | One tier. | The same, with hashes of 9 bits |
| Hidden columns | No role. | `TestRolesFollowFromTheData` |

## Size and speed by dataset

`go test ./internal/storage/dayfile/daybuild -run '^$' -bench 'Build|Scan' -records 100000000`, on one core of an Intel Xeon virtual machine that other jobs overloaded.

| Dataset | Records | Segments, bytes per record | Dictionaries | Projections | Build, CPU s | Scratch files, GB |
|---|--:|--:|--:|--:|--:|--:|
| `cdn` | 10^8 | 21.1 | 4.5 | 7.3 | 190 | 1.2 |
| `month` | 10^8 | 32.2 | 5.4 | 28.0 | not measured | about 6 |
| `wide` | 5 x 10^7 | 50.0 | 14.1 | 41.8 | 534 | 2.7 |

The row of `cdn` omits about 1 byte per record of small projections. The client and the latency take 21 bytes in `month`, and 26 in `wide`. A build of 2 million records needs 32 MiB. A cold scan takes about 6 ns per cell, and a cold lookup 16 µs of CPU time.
