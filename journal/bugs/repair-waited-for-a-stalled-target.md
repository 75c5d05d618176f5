# A repair waited forever for a stalled target

- **Found by:** a model tester of the storage. The cut link and the lack of inodes were its leads.
- **How it showed:** An extent kept one copy while the target's disk hung and healthy workers were idle. A cut link to the source, a lack of inodes and a crash loop did the same.
- **Cause:** Nothing measured the progress of a repair.
- **Fix:** Heartbeats carry the bytes by which fetches have come further than their earlier attempts. After 30 s without any, the planner adds a target, and it leaves a zone in which two have stalled. The timeout doubles with each target, since the source may be at fault.
- **Test:** `TestRepairWithoutProgressMovesToAnotherTarget`, `TestRepairUsesTheSourcesZoneWhileTheOtherIsCutOff`, `TestRepairLeavesATargetInACrashLoop`, `TestSourceThatServesNobodyGetsFewTargets`.
- **Cost:** Progress is per worker, so one stalled fetch shows only once the worker's others have ended. A slow target can cause a surplus copy.
