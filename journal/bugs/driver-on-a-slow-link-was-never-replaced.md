# A driver on a slow link was never replaced

- **Found by:** a model tester of the histories.
- **How it showed:** With the driver's outgoing link at 1 Mbit/s, a result of 4.5 MB timed out at every try. Release 0.2.0 answered in 0.7 s.
- **Cause:** [Arriving replies](large-results-made-drivers-look-silent.md) kept the driver from being silent, and its ping, which was queued behind them, never returned to find it lagging.
- **Fix:** Once a ping has waited behind replies for 0.5 s, the coordinator fetches 32 KiB from another worker. If those arrive at three times the driver's rate, a second driver starts. A ping of the other worker would not do: it also overtakes the result on the coordinator's own link, where a second result only doubles the wait.
- **Test:** `TestDriverWithALargeResultIsReplacedOnlyIfItsOwnLinkIsSlow`, `TestPeerWithALargeReplyIsLaggingOnlyIfItsOwnLinkIsSlow`.
- **Cost:** Up to three samples in 30 s of such a transfer, which count in `network_bytes`.
