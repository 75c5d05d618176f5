# After an upgrade, an extract of a deleted HAProxy or syslog file counted twice

- **Found by:** a model developer.
- **How it showed:** With the released 0.3.0, 400 requests became 600 in 7 of the 11 layouts that it accepted.
- **Cause:** That release had stored `Mar` as the customer, or the client's port as the status, so no row was equal.
- **Fix:** The first record tells which fields that release misread: those before the time for a header, those after the request for a signed number, and all for padding. The comparison omits their columns, and cuts a target that ran on. A first version compared only the times, and refused every independent file of the same seconds.
- **Test:** `TestScripts`, "an extract of a deleted log is refused although its release has stored shifted fields" and the scenario after it.
- **Cost:** With padding, or a header before a layout without `$time_local`, only the times remain, so an independent file of the same times is refused.
