# Partly open: a line that a full disk had cut was misread

- **Found by:** A model tester of the loader.
- **Symptom:** nginx appended its next line to the fragment, and that request was stored with the fragment's host. A log that ended within a size stored its first digits.
- **Cause:** `$remote_user` absorbed the rest of the fragment and the start of the next line. A detected layout made the text after the size optional.
- **Fix:** A record is bad if its user has a colon and ends like the start of a line, or if its first field has a NUL byte, provided that this affects a stored field. So is an unterminated last record that ends with its size, if the first record does not.
- **Test:** `TestFragmentOfALineIsABadRecord`
- **Cost:** A log that mixes the combined and the common format needs a final line terminator.
- **Limit:** A fragment that ends before the colon of its time can still supply the host (`TestFragmentThatEndsBeforeTheHourIsABadRecord`). The line then equals, byte for byte, that of a single request with a chosen host or user name. Refusing it would let any client stop a follower, or keep its requests out of the bill.
