package httpapi

import (
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/catalog"
)

func parsePartitionUpdate(update *client.PartitionUpdate) *catalog.PartitionUpdate {
	if update == nil {
		return nil
	}
	progress := catalog.PartitionProgress{NextOffset: update.NextOffset, EndOffset: update.EndOffset, Error: update.Error, IsEnded: update.IsEnded}
	if update.CaughtUpTime != nil {
		progress.CaughtUpTime = update.CaughtUpTime.UnixMicro()
	}
	return &catalog.PartitionUpdate{PartitionProgress: progress, Gap: update.Gap, AcceptsGaps: update.AcceptsGaps}
}

func convertPartition(partition *catalog.Partition) *client.Partition {
	if partition == nil {
		return nil
	}
	progress := client.PartitionProgress{
		NextOffset: partition.NextOffset, EndOffset: partition.EndOffset, CaughtUpTime: convertKnownTime(partition.CaughtUpTime),
		Error: partition.Error, IsEnded: partition.IsEnded,
	}
	return &client.Partition{PartitionProgress: progress, Lag: partition.CountLag(), GapCount: partition.GapCount, Gaps: partition.Gaps}
}

// convertKnownTime returns nil for 0, which the catalog stores for an unknown time.
func convertKnownTime(microseconds int64) *time.Time {
	if microseconds == 0 {
		return nil
	}
	return new(time.UnixMicro(microseconds).UTC())
}
