package state

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
)

// ListWorkerHealth returns the recorded health of every worker, indexed by ID.
func (m *Machine) ListWorkerHealth() []WorkerHealth {
	workers := make([]WorkerHealth, len(m.workers))
	for id, w := range m.workers {
		incarnation := catalog.Incarnation{Worker: w.ID, Revision: w.Incarnation}
		workers[id] = WorkerHealth{Incarnation: incarnation, IsDown: w.IsDown, IsDiskFull: w.IsDiskFull, IsRemoved: w.IsRemoved, ProcessID: w.ProcessID}
	}
	return workers
}

// ListWorkers returns the workers that are not removed, in the order of their IDs.
func (m *Machine) ListWorkers() []catalog.WorkerStatus {
	workers := make([]catalog.WorkerStatus, 0, len(m.workers))
	for _, w := range m.workers {
		if !w.IsRemoved {
			workers = append(workers, catalog.WorkerStatus{
				Peer: w.Peer, HTTPURL: w.HTTPURL, Zone: w.Zone, ExtentCount: len(w.held),
				IsDown: w.IsDown, IsDraining: w.IsDraining, IsDiskFull: w.IsDiskFull, IsDrained: m.isDrained(w),
			})
		}
	}
	return workers
}

// isDrained allows for the copies of a down worker, which stay in the catalog until it returns or is removed.
func (m *Machine) isDrained(w *worker) bool {
	if !w.IsDraining {
		return false
	}
	for _, e := range w.held {
		if !w.IsDown || !m.canRemoveCopies(e, nil, m.Revision) {
			return false
		}
	}
	return true
}

// GetStatus returns the replicated part of the cluster's status at the catalog time now.
func (m *Machine) GetStatus(now int64) *catalog.Status {
	status := &catalog.Status{IsTimeConfirmed: m.HasConfirmedTime, Workers: m.ListWorkers(), IsRebalancing: m.IsRebalanceRequested()}
	status.AbandonedMoveCount, status.RebalanceLacksSpace = m.AbandonedMoveCount, m.RebalanceLacksSpace
	for _, t := range m.listTables() {
		status.Shards = append(status.Shards, t.listShards(t.getCutoff(now))...)
	}
	hasSeveralZones := m.hasSeveralZones()
	for _, t := range slices.Concat(m.listTables(), m.listRestorableTables(), m.listPurgedTables()) {
		var unavailable []*extent
		for _, listed := range t.entries {
			switch e := listed.extent; {
			case e.Totals.BatchCount == 0 || t.isPurged() && m.isDeletable(e):
			case m.countCopies(e, status) == 0:
				unavailable = append(unavailable, e)
			case hasSeveralZones && m.isInOneZone(e):
				status.SameZoneCount++
			}
		}
		status.UnavailableCount += len(unavailable)
		status.Unavailable = append(status.Unavailable, m.mergeUnavailableRanges(t, unavailable)...)
	}
	return status
}

// listPurgedTables returns the tables that are dropped for good, but whose extents a pin may hold, sorted by ID.
func (m *Machine) listPurgedTables() (tables []*table) {
	for _, id := range slices.Sorted(maps.Keys(m.tables)) {
		if t := m.tables[id]; t.isPurged() {
			tables = append(tables, t)
		}
	}
	return tables
}

// countCopies adds e to the counts of status, and returns its number of complete copies on workers that are up.
func (m *Machine) countCopies(e *extent, status *catalog.Status) (completeCount int) {
	verifiedCount := 0
	for _, held := range e.Copies {
		switch {
		case m.workers[held.Worker].IsDown || e.isUnconfirmed():
		case held.IncompleteSince == 0:
			if completeCount++; m.workers[held.Worker].hasVerified(e) {
				verifiedCount++
			}
		default:
			status.RepairCount++
		}
	}
	status.ExtentCount++
	status.MaxReplicaCount = max(status.MaxReplicaCount, m.getReplicaCount(e))
	m.countMove(e, status)
	if replicaCount := m.getReplicaCount(e); verifiedCount < replicaCount {
		status.UnderReplicatedCount++
		if completeCount >= replicaCount {
			status.UnverifiedCount++
		}
	}
	return completeCount
}

// mergeUnavailableRanges joins extents that are at most an hour apart, so that 60 consecutive days make one line.
// Those without any time come last, as one range.
func (m *Machine) mergeUnavailableRanges(t *table, extents []*extent) (ranges []catalog.UnavailableRange) {
	maxGap := time.Hour.Microseconds()
	slices.SortFunc(extents, func(a, b *extent) int { return cmp.Compare(a.Totals.MinTime, b.Totals.MinTime) })
	for _, e := range extents {
		last := len(ranges) - 1
		if last < 0 || ranges[last].MinTime <= ranges[last].MaxTime && e.Totals.MinTime > ranges[last].MaxTime+maxGap {
			ranges = append(ranges, catalog.UnavailableRange{Table: t.getName(), IsDropped: t.IsDropped, MinTime: e.Totals.MinTime, MaxTime: e.Totals.MaxTime})
		}
		merged := &ranges[len(ranges)-1]
		merged.MaxTime = max(merged.MaxTime, e.Totals.MaxTime)
		merged.ExtentCount++
		merged.RecordCount += e.Totals.RecordCount
		for _, held := range e.Copies {
			merged.Workers = insertName(merged.Workers, m.workers[held.Worker].Peer.Name)
		}
	}
	return ranges
}

// insertName adds name to the sorted names, unless they have it.
func insertName(names []string, name string) []string {
	if index, isListed := slices.BinarySearch(names, name); !isListed {
		return slices.Insert(names, index, name)
	}
	return names
}

func (t *table) listShards(cutoff int64) []catalog.ShardStatus {
	shardsByName := map[string]*catalog.ShardStatus{}
	for _, listed := range t.entries {
		published := listed.published
		if published == nil || listed.extent.isExpired(cutoff) {
			continue
		}
		shard := shardsByName[published.Shard]
		if shard == nil {
			shard = &catalog.ShardStatus{Table: t.getName(), Shard: published.Shard, NewestTime: math.MinInt64}
			shardsByName[published.Shard] = shard
		}
		shard.ExtentCount++
		shard.RecordCount += published.RecordCount
		shard.RawBytes += published.RawBytes
		shard.NewestTime = max(shard.NewestTime, published.MaxTime)
	}
	shards := make([]catalog.ShardStatus, 0, len(shardsByName))
	for _, name := range slices.Sorted(maps.Keys(shardsByName)) {
		shards = append(shards, *shardsByName[name])
	}
	return shards
}
