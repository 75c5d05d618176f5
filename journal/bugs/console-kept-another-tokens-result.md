# The console kept one token's answer and history for the next

- **Found by:** a model user.
- **How it showed:** After another token was entered, the result, its download, the form and the history stayed.
- **Cause:** Browser storage had one key for all tokens, and a new token only refreshed the panels.
- **Fix:** A new token cancels the running query and clears the answer, the form and the tables. Draft and history are stored under the token's SHA-256, so they appear after a reload only once it is entered again. Two browser tests read them before that, and now sign in first.
- **First attempt:** A model tester found that it erased the statement after a mistyped token, hid the outcome of a running `INSERT`, and left statements under the Back button. Now only an accepted token leaves something to clear, the field is locked during a change, and links replace the current entry of the tab.
- **Test:** `TestAnotherTokenSeesNothingOfThePreviousOne`, `TestCorrectingAMistypedTokenKeepsTheStatement`, `TestHistoryLinkLeavesNoEntryForTheBackButton`.
- **Cost:** Without TLS and off loopback, browsers offer no SHA-256, so a token's statements are not stored there.
