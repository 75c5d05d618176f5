# What follows a panic

**Problem.** Recovery was opt-in. Of about 110 places that start a goroutine, the 15 control loops, the warm-ups and the repairs had none. One index error in the rebalance planner
ended every leader in turn, for good, because its input was replicated. Where recovery or a fallback existed, it hid the bug: an ordinary log never got a day file, and only a log line said so.

## Options

| Option | Result |
|---|---|
| One `Go(task)` that recovers and logs | Rejected after reading the call sites. Many goroutines fill a slot and then close a channel or leave a `WaitGroup`, in a deferred call. After a recovery the reader sees the zero value: a page without rows and without an error, or an upload that has "succeeded". That turns a crash into a wrong answer. Others leave their reader waiting forever. |
| Raise every panic again in `Wait` | Right for a fan-out within one request. A long-lived group waits only at shutdown, so the loop would stop silently and the process would panic at its next SIGTERM. That had already happened to the short warm-ups. |
| Reopen the Raft replica after a panic in `Apply` | Not built. The command is committed, so every replay panics again, in the process as after a restart. An exit is at least visible to the supervisor. |
| Each start names what follows | Chosen. |

## The mechanism

A lint refuses `go` statements, `sync.WaitGroup` and `errgroup` in the product. Package `panics` offers:

| Start | After a panic | Used for |
|---|---|---|
| `ErrorGroup`, or `Go` with a handler that posts the error | The reader gets an error | Rounds, repairs, backups, parsing |
| `WaitGroup` | `Wait` raises it again, in the request that started the goroutine | Fan-outs of calls |
| `GoLoop`, and each control step | It starts again | Planners, monitors, warm-ups, the compactor's loop. An existing lint ensures that no mutex stays locked |
| `Go(Ignore, ...)` | Nothing | Probes and messages that nothing waits for; one PostgreSQL session |
| `Go(Exit, ...)` | The process ends, and its restart reads the state from the disk | Raft, connections between nodes, the write path, the reconciler that deletes copies |

Callbacks of `time.AfterFunc` and `context.AfterFunc` are not wrapped. They cancel a context or change a scheduler's state under its mutex, so they would all use `Exit`, which is what Go does.

Each recovered panic, and each fallback from day files without a known cause, is logged as `internal defect` and counted in `shardstat_defects_total`. Every test on real processes and every simulation fails if one occurs.
A day file that contradicts itself is reported but not rebuilt: a deterministic build would produce the same file again.

Recovery alone fixes nothing, so the planners also get random commands. That test reached the rebalance panic in 153 of 300 histories without being told its steps, and no other panic.
