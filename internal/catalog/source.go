package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// SourceSummary has the signs that records of one source are missing.
type SourceSummary struct {
	SourceStatus
	// GapCount counts the gaps that have not been accepted, and IncompleteCount the loads in the state LoadIncomplete.
	GapCount, IncompleteCount uint64
	// PartitionCount counts the partitions that have not ended. The other fields describe only those.
	PartitionCount, StoppedCount, Lag uint64
	// CaughtUpTime is the minimum of the partitions.
	CaughtUpTime int64
	// HeartbeatTime is the minimum of the followers, or 0 if there is none.
	HeartbeatTime int64
}

// GetLagSeconds returns the time since CaughtUpTime, or +Inf if a partition has never caught up.
func (s *SourceSummary) GetLagSeconds(now time.Time) float64 {
	if s.CaughtUpTime == 0 {
		return math.Inf(1)
	}
	return now.Sub(time.UnixMicro(s.CaughtUpTime)).Seconds()
}

// SummarizeSources returns the sources, sorted by table and name. It includes those that have a listed load or a follower but no commit of a record.
func (s *Status) SummarizeSources() []*SourceSummary {
	summaries := map[[2]string]*SourceSummary{}
	getSummary := func(table, source string) *SourceSummary {
		key := [2]string{table, source}
		if summaries[key] == nil {
			summaries[key] = &SourceSummary{SourceStatus: SourceStatus{Table: table, Source: source}}
		}
		return summaries[key]
	}
	for _, source := range s.Sources {
		getSummary(source.Table, source.Source).SourceStatus = source
	}
	for _, follower := range s.Followers {
		summary := getSummary(follower.Table, follower.Source)
		summary.HeartbeatTime = min(cmp.Or(summary.HeartbeatTime, follower.HeartbeatTime), follower.HeartbeatTime)
	}
	for _, listed := range s.IncompleteLoads {
		switch summary := getSummary(listed.Table, listed.Load.Attributes.Source); {
		case listed.Load.Attributes.State == LoadIncomplete:
			summary.IncompleteCount++
		case listed.Load.Partition != nil:
			summary.GapCount += listed.Load.Partition.GapCount
		default:
			summary.GapCount++
		}
	}
	for _, listed := range s.Partitions {
		if partition := listed.Load.Partition; partition != nil && !partition.IsEnded {
			getSummary(listed.Table, listed.Load.Attributes.Source).addPartition(partition)
		}
	}
	return slices.SortedFunc(maps.Values(summaries), func(a, b *SourceSummary) int {
		return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Source, b.Source))
	})
}

func (s *SourceSummary) addPartition(partition *Partition) {
	if s.PartitionCount == 0 || partition.CaughtUpTime < s.CaughtUpTime {
		s.CaughtUpTime = partition.CaughtUpTime
	}
	if partition.Error != "" {
		s.StoppedCount++
	}
	s.PartitionCount++
	s.Lag += partition.CountLag()
}
