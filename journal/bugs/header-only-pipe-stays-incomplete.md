# Open: a pipe with only an unterminated header stays listed as incomplete

- **Found by:** a model tester of the fixes for pipes.
- **How it showed:** `loads` still listed it after the whole content was loaded. The counts were right. So does a pipe that ends in its banner, or [early in its first row](unrelated-pipe-cleared-an-incomplete-load.md).
- **Cause:** Nothing shows that the later pipe repeats the truncated one.
- **Failed attempt:** Any pipe that begins with the text of the truncated one removed its load. The test passed, but an unrelated export with the same header then hid the loss of all rows of the first.
- **Why no fix exists:** The test below and the first case of `TestUnrelatedPipeDoesNotClearAFragmentThatItShares` send the same bytes. In one the second pipe is the repeated export, and in the other it is the next one.
- **Test:** `TestCompletePipeClearsTheIncompleteLoadOfItsUnterminatedHeader` expects the failure.
