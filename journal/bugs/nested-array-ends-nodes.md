# One export of an array of arrays ended most nodes

- **Found by:** A model tester of the regressions.
- **Symptom:** `ARRAY(SELECT ARRAY[...])` returned garbage. As an export it ended one worker after another, or a majority of the coordinators.
- **Cause:** The array type of an array type is itself, so inner arrays were read as scalars. Only query methods recovered from a panic, only on their own goroutine, and the error was retried elsewhere.
- **Fix:** Such a subquery is refused. Package `panics` covers HTTP endpoints, statements, every RPC handler but those of consensus, and the goroutines of drivers, gathers, exports, page reads, backups and shard writers. No layer retries `errcode.Panicked`.
- **Test:** `TestScripts` (nested_arrays.txt), `TestOnlyAPanicOfConsensusEndsTheProcess`, and the tests named `TestPanicOf...`, `TestPanicOn...` and `TestPanicWhile...`.
- **Costs and alternatives:** A panic in Raft or while a committed command is applied still ends the process: a member that went on could vote with a state that differs. A handler that panics between a lock and an unlock that is not deferred now keeps that lock.
