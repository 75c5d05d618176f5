# The shape of the manual

## Problem

The manual of 0.3.0 had 43,900 words in 16 pages, one per subsystem, and a README of 4,818 words that was mostly a table of bugs. There was no tutorial. Procedures stood in design pages:
a coordinator's replacement was in the page on Raft, and retention under "Disputes". Rules and their exceptions shared table cells of up to 228 words.

## Options

| Option | Result |
|---|---|
| Keep one page per subsystem, and add a tutorial | Rejected: an operator must know the design to find a procedure. |
| Generate the command reference from `--help` | Rejected: it repeats what the binary prints, and lacks the role and the guide of each command. |
| A tutorial, concepts, one guide per task, a reference and internals | Chosen. |
| Commit the tutorial's sample | Rejected: 44 MB of text. `examples/samplelogs` writes it from a fixed seed. |

## Result

Words by `wc -w`, which also counts the bars of tables:

| Part | After the move | After the second pass |
|---|--:|--:|
| README | 630 | 650 |
| Tutorial and concepts | 2,000 | 2,000 |
| Guides and sizing | 13,200 | 13,500 |
| Reference and guarantees | 12,000 | 12,100 |
| Architecture and internals | 21,000 | 18,300 |
| Performance and benchmarks | 6,000 | 6,000 |
| docs/ in all | 54,200 | 51,900 |

The goal was 29,000 words without losing a fact, and it was missed. I had expected the length to be repetition, but the old pages were already compressed, with a fact in nearly every clause.
Separating rules from exceptions, and explaining terms, added words. So did the tutorial, the worked example, and the pages on record IDs, log grammars, extent tokens and the comparison of files.
What fell is the amount that one task needs: most guides have 300 to 850 words.

A second pass replaced the thresholds and special cases of private mechanisms by the package or the journal entry that explains them, such as the rules that choose between two error codes at a timeout.
That shortened eight pages of internals from 15,200 to 12,100 words. Most of what remains in them is formats, invariants and limits. The guides and the reference state behavior that users rely on, so this method does not apply to them.

## Keeping it true

| Test | Checks |
|---|---|
| `TestTutorialPrintsWhatItShows` | Runs each command of the tutorial, and compares its output with the page. The page's answers were also computed from the sample with `awk`. |
| `TestExampleOfTheManualHasTheBoundsOfList` | Computes the tables of the top-k example with the engine's bounds. |
| `TestRelativeLinksOfTheManualResolve` | Every link and anchor resolves, and no page is without a link to it. |

Following the guides on real processes showed a step that the old pages lacked. `drain --remove` refuses a dead worker until its older copies are replaced, after 15 minutes, but a plain `drain` replaces them at once.

A later run from the docs alone found that each command worked, and that the gaps lay between pages. The tutorial loads with `--shard`, and the guide's correction had no such flag, so the corrected file was stored beside the original.
The check before billing named no value of `--stale-after`, with whose default a stopped follower looks complete for an hour. Adding a worker to a local cluster needs a `--cluster` that only `cluster.json` has.

A resolving link can still lead nowhere: for a few commits, two pages each pointed to the other for the limits of a batch. To find lost facts, I listed the code spans and the quantities of the old pages that no new page had.
