# Partly open: a line that a full disk had cut was misread

- **Found by:** A model tester of the loader. A model then cut a line at every offset in 14 layouts.
- **Symptom:** nginx appended its next line to the fragment, and that request was stored with the fragment's host. In a layout whose request does not follow `[$time_local]`, it also got the fragment's time and a target made of both lines. With tabs it was lost. A log that ended within a size stored its first digits.
- **Cause:** `$remote_user`, `$request` or the last field absorbed the rest of the fragment and the start of the next line. The only check looked for a second `[time] "`. A detected layout made the text after the size optional.
- **Fix:** A line is a bad record if it ends with a whole record and has bytes that a server does not log for a client: an unescaped quote or tab in a value, a colon in the user name, or an ident. NUL in a server's field or before a whole record, and a leading `$msec` with too many digits, suffice alone. An unterminated last record that ends with its size is bad, if the first record does not.
- **Failed attempt:** A colon in the user name, without further conditions. It missed the other layouts, and a client could produce it: through an adjacent unquoted field, or with Digest authentication, whose user name Apache logs before it verifies it. The colon now counts only without such a field, and, unless the layout is declared with nginx's variables, only with a status that a failed authentication does not give.
- **Tests:** `TestFragmentOfALineIsABadRecord`, `TestNoFragmentLengthMixesTwoRequests`, `TestNoClientValueMakesALineTwoRecords`, `TestUserNameThatImitatesAFragmentIsStored`
- **Cost:** A log that mixes the combined and the common format needs a final line terminator. If the server does not escape quotes, a client can make its line a bad record.
- **Limit:** A fragment can still supply the fields before the user name if the line equals, byte for byte, that of a single request with a chosen host or user name (`TestFragmentThatEndsBeforeTheHourIsReadAsAUserName`). That holds for 24 of the 93 offsets of an nginx line with a leading host, where 41 were misread before. Refusing it would let any client stop a follower, or keep its requests out of the bill.
- **Later:** [Grammars](../field-grammars.md) replaced most of these rules, and the limit is now in the manual.
