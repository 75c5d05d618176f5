# Planning queries on day files, and ranking keys from weight tiers

## Problem

Release 0.3.0 ranks a month from 720 segments, unless a day summary has the exact filter. A top-100 by bytes with a bound on the size took 12 s for four days
([baseline](month-baseline.md)). A day file has about fifty projections, so each operator would also have needed its own rules for choosing one, for windows and for snapshots.
