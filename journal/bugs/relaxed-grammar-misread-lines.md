# The relaxed access-log grammar skipped a fragment, and stored a syslog header as the host

- **Found by:** a review of [the fix for a stopped follower](one-request-stopped-a-follower.md), before its release.
- **How it showed:** A combined line that was cut before its hour and joined with the next was stored as one record, with exit status 0, if the table had neither the client nor the user. In a log with hosts, later lines that began with `120 <13>b.example` and `<13>b.example` were stored with the hosts `120` and `<13>b.example`. The previous code refused all three.
- **Cause:** The fix asked only whether a stored value would be wrong, but the fragment is a request too. It also read any header without a tag as fields, to accept the host `<1>a`.
- **Fix:** A user name that begins with `- ` is refused if it has a further word `-`, whatever the table stores. A header without a tag is a bad record again. Excluding only the octet count was rejected: `<13>b.example` would still be missing from the bill of `b.example`, and no byte distinguishes it from a host that a visitor has sent.
- **Test:** `TestFragmentWithoutAStoredFieldIsABadRecord`, `TestLaterSyslogHeaderWithoutATagIsNotStoredAsTheHost`, `TestHostThatBeginsLikeAPriorityIsAcceptedAsAHostHeader`
- **Cost:** The user name `- a - b` and the host `<1>a` are bad records, as in 0.4.0. A declared layout accepts the first, and with `$http_host` the second.
