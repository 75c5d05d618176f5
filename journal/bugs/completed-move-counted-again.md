# A completed move counted again after a respelling

- **Found by:** a model tester, on real processes.
- **How it showed:** All coordinators moved, and later changed to host names. The move of one then failed while a worker was stopped, like that of a majority.
- **Cause:** An entry of the address table kept `HasMoved` in all later epochs, and the new spellings were confirmed together with the single move.
- **Fix:** An epoch inherits `HasMoved` only from an unconfirmed one.
- **Test:** `TestRespellingKeepsOnlyAnUnconfirmedMove`.
- **Cost:** If `set-addresses` has confirmed a move but failed for a stopped worker, and the addresses are then respelled, its repetition no longer waits for that worker.
