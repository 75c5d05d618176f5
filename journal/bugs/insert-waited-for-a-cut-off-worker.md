# Every INSERT into some tables waited 5 s for one worker

- **Found by:** a model tester.
- **How it showed:** While a worker reached no other worker, each `INSERT` into its tables took 5.1 s, and got 504 on every coordinator with a timeout of 4 s.
- **Cause:** Each statement began at the same worker, and tried the next only after a fixed 5 s. Pings would not have helped, since the worker answers them.
- **Fix:** After 1 s a worker half the cluster away gets the batch too, under the same key, and the first reply decides. The earlier attempt is not canceled, so a large batch on a slow link still arrives. An overtaken worker is reported to the list of suspects that queries use, and is chosen last while that list calls it slow.
- **Test:** `TestInsertAvoidsAWorkerThatReachesNoOtherWorker`.
- **Cost:** On four worker processes the first three statements took 1.0 s, and the following ones 0.01 s. A statement that needs over 1 s sends its batch again. The avoidance expires, so a later statement can take 1 s again.
