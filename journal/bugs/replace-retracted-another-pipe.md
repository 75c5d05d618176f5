# A piped `--replace` retracted the load of another pipe

- **Found by:** A model tester of the loader.
- **Symptom:** A pipe with 70 of an earlier pipe's 100 records replaced it, and the other 30 were lost. Two short pipes needed one common record. A part of a failed pipe took it off the list of incomplete loads.
- **Cause:** An equal name lowers the evidence that `--replace` needs, and all pipes have one name.
- **Fix:** Standard input, `/dev/stdin`, `/dev/fd/N` and `/proc/self/fd/N` are equal to no load's name. Eight equal short records still refuse a pipe, as in release 0.2.0, but replace nothing.
- **Test:** `TestReplaceKeepsTheLoadOfAnotherPipe`, `TestPartOfAFailedPipeLeavesItIncomplete`, `TestPipeWithEightEqualShortRecordsIsRefusedAndReplacesNothing`
- **Cost:** A pipe that has another beginning and under 95% of a load's records needs a retraction first.
