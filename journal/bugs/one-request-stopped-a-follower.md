# One request stopped a follower

- **Found by:** a model tester.
- **How it showed:** nginx answered a request with the user name `- x`, or with `Host: www.example.com,`. The follower exited at that line, also after a restart.
- **Cause:** The checks for undeclared fields refused both values, although the layout was already fixed. A host such as `<1>a` was taken for a syslog priority.
- **Fix:** A host may end with a comma, unless it is an address in a detected layout. The user name is refused only if the client could be a host, or if the line equals a fragment with the next line. In the first line of a file, the later records decide. Accepting every such name failed `TestNoFragmentLengthMixesTwoRequests`: it billed the next request to the fragment's host. An unusual host in the first line is still open; there was no time for it. The first fix accepted more, and [misread two kinds of lines](relaxed-grammar-misread-lines.md).
- **Test:** `TestUserNameThatBeginsWithADashIsAccepted`, `TestHostWithATrailingCommaIsAccepted`, `TestUnusualHostIsAcceptedAfterTheFirstLine`; open: `TestHostThatBeginsLikeAPriorityIsAccepted`, `TestUnusualHostIsAcceptedInTheFirstLine`, `TestRequestThatEqualsAFragmentOrAListIsAccepted`
- **Cost:** None for other lines.
