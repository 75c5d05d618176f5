# The threads of an expression with large caches

Each thread has its own program, so the memory of sets and automata grows with `--threads`. Unreserved, they took a worker with `--memory 256MiB` to 275 MiB.
Reserved, they [refused statements](bugs/long-in-list-is-refused-with-many-threads.md) that fit with one thread.

## Options

| Option | Result |
|---|---|
| Share a constant set between the programs | Not built. It does not cover automata, which each search changes, or computed patterns. |
| Let chunks wait for each other | Not built. A waiting chunk holds the scratch space of its slice, so the last one has less memory than a single thread would. |
| Repeat after any failure of `Grow` | Not built. One query's copies could fill the class, and each pass could wait 10 s for other queries. |
| Take only spare memory in parallel, and halve the threads after a refusal | Chosen. The last pass is the evaluation with one thread. Finished slices are kept, and a set is refused before it is built. |

Halving alone made a list of 50,000 integers twice as slow as in 0.4.0: 5.9 s instead of 2.9 s on 640,000 records.
The first guess was the rebuilding of the set for each chunk. Most of the time went to the cache's comparison of the whole array with its copy for each row, which a constant array now skips.

## Measurements

Two workers with `--memory 256MiB --threads 16` on a shared 32-core machine, 1.28 million records, no day files.
The numbers are the workers' CPU milliseconds for one query, as the range of three alternating runs of ten queries.

| Filter | Unreserved | Reserved | Reserved, with this change |
|---|--:|--:|--:|
| `lower(url) LIKE '%ab%'` | 64 to 71 | 66 to 74 | 62 to 73 |
| `upper(url) ~ 'A[0-9]+B'` | 446 to 540 | 439 to 542 | 497 to 523 |
| `btrim(url, '/p') > 'a'` | 268 to 326 | 275 to 294 | 275 to 348 |
| `n * 3 > bytes` | 37 to 41 | 36 to 40 | 39 to 44 |
| `n + 1 IN` 10 integers | 229 to 280 | 225 to 258 | 213 to 234 |
| `lower(url) IN` 1,000 texts | 692 to 843 | 774 to 813 | 346 to 352 |
| `n + 1 IN` 50,000 integers, one query | 33,710 | refused | 2,760 |
| `lower(url) IN` 50,000 texts, one query | 60,410 | refused | 2,250 |

The peak resident memory after the last two rows was 275 MiB unreserved, and 166 MiB with this change.
Automata have no such gain: a `CASE` of three regular expressions of 500 words each took 17.5 s on 640,000 records, and 5.7 s in 0.4.0, in one run.

Tasks of one query that run on a worker at the same time reduce their threads independently. One of them can hold spare memory while another is down to one thread.
