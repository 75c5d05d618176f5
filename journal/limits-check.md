# The check of memory and cancellation at the limits

`test/limits` generates statements whose sizes reach the documented limits, and compares the reachable heap of real nodes with their reservations.
