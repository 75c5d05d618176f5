# Runs with the default thresholds at the customer's sizes

## Questions

Fault tests shrink every threshold, so they do not show these. Each needs more disk, memory or processes than one machine has to spare.

1. Do one-core workers with days of 10^8 records keep accepting writes and answering within `--memory` while ingest, dashboards, day-file builds, a retraction, a backup and a killed worker coincide?
2. Do 1,000 small workers with 90 days survive a lost zone and a rebalance, and does every backlog drain?
