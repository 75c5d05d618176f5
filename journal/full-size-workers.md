# Workers of production size on separate machines

## Problem

Every figure of the new format came from one machine that others kept busy. This is the first measurement on quiet ones, and the rehearsal for
1,000 workers. The machines are virtual (AMD EPYC with AVX-512). Their kernels drop file pages that were idle for a minute, so a page that a worker has not cached costs a real read.

## The production mix on 16 workers

Four machines with 4 cores run four workers each, with one thread, 3 GiB and 10^8 records of `cdn` per worker. Each row is one run on newly loaded data.

| Commit | Conditions | Queries | p50 ms | p99 ms | Answers |
|---|---|--:|--:|--:|---|
| fb6b620, on data without directories of sums | ingest | 200 | 126 | 2,560 | not checked |
| 7773715 | ingest, while the summaries were built | 200 | 396 | 12,971 | not checked |
| e4ffdb8 | no ingest, no summaries | 150 | 62 | 3,021 | not checked |
| 6afaf78 | ingest, after the summaries were built | 300 | 63 | 1,578 | all 400 right, warm-ups included |

In the last run, the 20 slowest queries took over 300 ms, and all were rankings:

| Kind | Example | Waits for, judging by its rounds and disk bytes |
|---|---|---|
| Flat or tied keys, 9 of the 20 | `%/archive/%` over 16 hours: 3.5 s | Decoding and hashing every selected key. With 16 workers a window may hold a whole day of them; with 1,000 it is at most 72 minutes. |
| Large k, or a ranking by bytes, with a filter | k = 1,000 with `MISS`: 0.8 s | Pages: 20 to 100 MB per worker, which the cache of 2.2 GB had evicted or never held |
| A ranking by bytes with an infix pattern | `%/js/%` over 14 hours: 1.6 s | Testing the text of every larger object |

What surprised us:

- **A summary's build is visible to queries.** At 7773715 it took minutes of a worker's only core, went through the page cache, and raised the median sixfold. It has a cache of its own since.
  Building two still takes 2 to 7 minutes there, and we did not measure queries beside that again.
- **Copies are uneven.** In one load, one machine held 10.1 GB and another over 15, where the mean is 13.5.
- **Huge pages gain little.** With transparent huge pages on, the geometric mean of 100 warm queries was 59 ms instead of 64, in one run each. We had guessed a factor of 2.
- **The batch size decides the load time.** 4 x 10^8 records per machine took 713 to 909 s in batches of 50,000, and 464 to 499 s in batches of 400,000, on a later commit.
- **The check costs more than the queries.** Its first pass took up to 47 s for 100 queries, and flat selections make later passes slow. For 1,000 workers, we estimate 12 minutes to load,
  5 to build summaries and 10 to check 1,000 answers.

[production-size.md](production-size.md) has the run with 1,000 workers.

## One worker beside DuckDB and ClickHouse

[wide-peers.md](wide-peers.md) has a later comparison.

`wide` with 10^8 records and seed 7714, on 4 of a machine's 8 cores; shardstat at 9499181 with 8 GiB. DuckDB 1.5.1 keeps the order of arrival, and embedded ClickHouse is sorted by time. The disk holds one engine
at a time, so each peer ran first and shardstat after it on the same machine; the runs were not alternated. Cells are medians of up to three warm runs in ms. The ratio is the smaller of the two machines' ratios.
The last column is from a third machine. Every answer was checked, except ClickHouse's first 24, whose process ended at the next query, probably for lack of memory. We left `country_mode_url` out for ClickHouse.

| Query | shardstat | DuckDB | shardstat | ClickHouse | Ratio | ClickHouse sorted by customer, URL and time |
|---|--:|--:|--:|--:|--:|--:|
| mode_url | 13 | 19,954 | 4 | 15,467 | 1,511.6 | 45,051 |
| top10_url | 8 | 22,215 | 4 | 18,440 | 2,885.0 | 48,007 |
| top100_url | 11 | 21,877 | 6 | 19,631 | 2,007.1 | 29,192 |
| top1000_url | 29 | 20,370 | 18 | 19,241 | 704.8 | 26,926 |
| top10_url_status200 | 18 | 15,792 | 12 | 14,667 | 867.7 | 18,514 |
| top10_url_miss | 51 | 7,937 | 30 | 8,060 | 156.9 | 13,535 |
| top10_url_countries | 21 | 5,366 | 16 | 4,095 | 255.9 | 6,237 |
| top10_url_over_1mb | 28 | 2,984 | 16 | 2,930 | 105.8 | 3,505 |
| top10_url_5xx | 41 | 1,509 | 27 | 1,533 | 36.7 | 1,418 |
| top100_url_5xx | 57 | 1,490 | 38 | 1,825 | 25.9 | 1,453 |
| top10_url_like_mp4 | 33 | 2,584 | 17 | 2,587 | 78.1 | 2,165 |
| top10_url_signed | 3,136 | 8,938 | 2,808 | 7,401 | 2.6 | 9,492 |
| top10_url_5min | 14 | 62 | 9 | 55 | 4.5 | 1,060 |
| top10_url_rare_customer | 15 | 327 | 11 | 728 | 21.9 | 17 |
| top100_url_rare_customer | 17 | 302 | 10 | 732 | 17.6 | 16 |
| top100_url_large_customer | 10 | 1,844 | 6 | 1,689 | 188.1 | 248 |
| mode_client_ip | 13 | 10,388 | 6 | 4,035 | 630.5 | 7,797 |
| top100_client_ip | 26 | 11,851 | 16 | 3,903 | 236.5 | 6,766 |
| top1000_client_ip | 83 | 9,401 | 67 | 4,704 | 70.6 | 8,056 |
| top10_client_ip_404 | 74 | 1,139 | 61 | 681 | 11.1 | 1,078 |
| top10_client_ip_large_customer | 64 | 1,097 | 40 | 486 | 12.1 | 139 |
| mode_user_agent | 14 | 3,875 | 8 | 2,112 | 257.6 | 4,912 |
| mode_request_id | 2,249 | 8,370 | 1,618 | 6,349 | 3.7 | 12,557 |
| top10_request_id_one_hour | 171 | 191 | 196 | 253 | 1.1 | 842 |
| billing_top100_url_by_bytes | 10 | 19,644 | 7 | no result | 2,067.8 | 27,530 |
| top100_url_by_bytes_miss | 984 | 8,098 | 1,263 | 12,274 | 8.2 | 13,250 |
| top10_client_ip_by_bytes | 65 | 11,198 | 56 | 8,015 | 142.4 | 8,528 |
| top10_url_extra_aggregates | 40 | 20,816 | 37 | 30,257 | 520.4 | 23,800 |
| p50_p95_p99_bytes | 10 | 9,824 | 8 | 3,083 | 371.4 | 3,487 |
| median_ttfb | 8 | 6,823 | 8 | 1,700 | 209.8 | 2,001 |
| p99_ttfb_miss | 43 | 1,774 | 36 | 396 | 11.0 | 359 |
| median_bytes_status200 | 31 | 3,148 | 37 | 1,652 | 44.8 | 1,703 |
| median_bytes_rare_customer | 9 | 133 | 10 | 168 | 14.6 | 12 |
| p95_ttfb_like_api | 506 | 4,749 | 475 | 2,787 | 5.9 | 2,000 |
| p95_ttfb_like_api_customer | 12 | 860 | 8 | 777 | 72.3 | 15 |
| p95_ttfb_like_api_5min | 40 | 31 | 33 | 24 | 0.7 | 1,186 |
| customer_count_sum | 59 | 335 | 45 | 402 | 5.6 | 330 |
| customer_hour_sum | 452 | 678 | 514 | 1,110 | 1.5 | 1,065 |
| status_cache_count | 134 | 396 | 112 | 1,068 | 3.0 | 966 |
| hourly_median_bytes | 345 | 1,541 | 305 | 768 | 2.5 | 963 |
| five_minute_p95_ttfb | 642 | 1,896 | 314 | 680 | 2.2 | 994 |
| country_mode_url | 292 | 44,513 | 220 | no result | 152.7 | no result |
| hourly_mode_client_ip | 927 | 34,142 | 630 | 49,534 | 36.8 | 37,192 |
| top500_customer_p95_ttfb | 592 | 1,451 | 368 | 1,350 | 2.4 | 659 |
| billing_customer_day | 176 | 770 | 171 | 1,754 | 4.4 | 1,462 |
| billing_p95_five_minute | 7 | 173 | 9 | 505 | 26.2 | 24 |

The geometric mean of the ratios is 41, or 25 with the sorted ClickHouse as a third peer.

## What the new read path costs one worker

`zipf` with 10^8 records, 4 threads, warm. Release 0.1.0 maps its files; e6aae80 reads verified pages of the new format, so the two changes are not timed apart.
Each cell has the medians of three alternated runs of 9 queries, in ms. No answer was wrong.

| Filter | Mode, 0.1.0 | Mode, now | Median, 0.1.0 | Median, now |
|---|---|---|---|---|
| None | 4.0, 4.0, 4.2 | 3.9, 4.0, 4.8 | 7.4, 7.7, 7.3 | 3.1, 4.2, 3.5 |
| One customer | 6.2, 6.7, 6.4 | 3.7, 3.8, 3.5 | 6.7, 7.6, 7.8 | 3.7, 4.7, 4.9 |
| A window | 9.0, 10.1, 9.5 | 14.3, 17.1, 19.3 | 8.0, 10.3, 9.2 | 10.1, 10.9, 11.9 |
| Both | 5.6, 6.3, 5.9 | 11.6, 11.7, 9.5 | 7.1, 8.0, 7.8 | 11.7, 10.3, 10.0 |

Summaries answer the first two rows. Windows are 1.2 to 2 times slower than before.
