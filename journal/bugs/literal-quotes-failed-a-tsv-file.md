# Two lines with literal quotes failed a TSV file

- **Found by:** a model tester. No release has the bug.
- **How it showed:** With quarantine, a log with the search terms `"exact phrase" shoes` and `tv 55"` stored nothing. As an HTTP batch it had 981 rejects in 1,000 lines.
- **Cause:** The lines between the two quotes were taken for [the possible text of one field](csv-field-text-became-rows.md).
- **Fix:** That rule does not apply to TSV, whose writers usually quote nothing. It stays for other delimiters, because removing it would store the text of a field as rows again.
- **Test:** `TestLiteralQuotesOfTSVCostOnlyTheLineThatBeginsWithOne`. `TestLiteralQuotesOfUnquotedCSVCostOnlyTheLineThatBeginsWithOne` expects the refusal with commas.
- **Cost:** As in 0.4.0, a quoted TSV field with a stray quote in its first line can give rows.
- **Attempts:** [Batching](../batching-independence.md#unclosed-quotes-and-brackets) lists the rules that were built and removed.
