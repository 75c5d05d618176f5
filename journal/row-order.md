# Row order within a segment

## Problem

Most queries have a time window, and many filter on one customer. Arrival order serves neither: late records widen
every block's time range, and a customer's rows are in every block.

Sorting a whole segment by (customer, time) was rejected on paper. A window without a customer would need two binary
searches for each of 1,000 customers, about 0.8 ms of cache misses.

## Options

Two layouts were built: pure time order, and time partitions that are sorted by customer inside. Both rely only on block
minima and maxima, and both store a batch index per row, because a snapshot can end inside a segment.

CPU µs per query on 10^6 cache-cold records with URL keys; median of three runs, with the range. The variants ran at the
same time on an overloaded machine, so only ratios above about 1.5 mean anything.

| Query | Time order | Partitions of 8,192 | 32,768 | 131,072 |
|---|---|---|---|---|
| Mode, 1 hour | 58 (37-91) | 78 (44-124) | 96 (62-131) | 172 (82-216) |
| Mode, 12 hours | 370 (285-527) | 419 (307-678) | 488 (361-579) | 614 (347-618) |
| Mode, 1.3% customer | 787 (717-887) | 294 (277-524) | 263 (144-296) | 126 (124-308) |
| Top-100, 12 hours | 1,036 (936-1,141) | 1,531 (1,105-1,789) | 1,639 (1,003-1,699) | 1,531 (949-1,584) |
| Top-100, 13% customer, 20 hours | 1,022 (987-1,110) | 638 (559-666) | 390 (341-694) | 386 (236-391) |
| Median, 12 hours | 224 (181-296) | 195 (172-260) | 207 (159-211) | 253 (252-333) |
| Median, 1.3% customer | 554 (434-682) | 156 (138-238) | 94 (61-117) | 98 (76-109) |
| Sum, 1 hour | 41 (27-48) | 219 (183-319) | 440 (227-505) | 631 (466-797) |
| Sum, 12 hours | 58 (55-82) | 144 (98-176) | 295 (102-382) | 470 (355-500) |
| Sum, 13% customer, 20 hours | 1,507 (1,488-1,940) | 666 (394-682) | 205 (85-305) | 117 (63-180) |

## Choice

Partitions of 32,768 rows. They lose up to 0.6 ms on windows alone, and gain up to 1.3 ms on customer filters. At
production size the difference is larger: a window cuts two partitions however large the segment is, while a customer
filter in time order reads the whole column. Time order remains as `Options.DisableClustering`.
