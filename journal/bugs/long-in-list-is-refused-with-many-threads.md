# A long IN list was refused on workers with many threads

- **Found by:** a model tester, in the unreleased [reservation of caches](text-arguments-are-not-reserved.md).
- **How it showed:** `WHERE n - 1 IN (...)` with 50,000 integers got 413 with `--memory 256MiB --threads 16`, and its answer with two threads. A regular expression of 1,500 words got 429.
- **Cause:** Each chunk of evaluations has its own program, which reserves its own set or automaton. The threads of one query do not wait for each other.
- **Fix:** Parallel programs take only spare memory. After a refusal, the unfinished slices are repeated with half as many threads, and only the refusal of a single thread is final. A day whose program is refused is read from its segments.
- **Test:** `TestThreadCountDoesNotDecideWhetherASetFits`, which failed in 10 of 10 runs without the fix.
- **Cost:** None that shows on ordinary filters. Large automata are slower on a worker with little memory. [The design](../expression-threads.md) has the numbers.
