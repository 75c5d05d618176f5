package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
)

// ListWorkerHealth returns the recorded health of every worker, indexed by ID.
func (m *Machine) ListWorkerHealth() []WorkerHealth {
	workers := make([]WorkerHealth, len(m.workers))
	for id, w := range m.workers {
		incarnation := catalog.Incarnation{Worker: w.ID, Revision: w.Incarnation}
		workers[id] = WorkerHealth{Incarnation: incarnation, IsDown: w.IsDown, IsDiskFull: w.IsDiskFull, IsRemoved: w.IsRemoved}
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
				IsDown: w.IsDown, IsDraining: w.IsDraining, IsDiskFull: w.IsDiskFull,
			})
		}
	}
	return workers
}

// GetStatus returns the replicated part of the cluster's status.
func (m *Machine) GetStatus() *catalog.Status {
	status := &catalog.Status{Workers: m.ListWorkers()}
	for _, t := range m.listTables() {
		status.Shards = append(status.Shards, t.listShards()...)
		for _, listed := range t.entries {
			if listed.extent.Totals.BatchCount > 0 {
				m.countCopies(listed.extent, status)
			}
		}
	}
	return status
}

func (m *Machine) countCopies(e *extent, status *catalog.Status) {
	completeCount := 0
	for _, held := range e.Copies {
		switch {
		case m.workers[held.Worker].IsDown:
		case held.Generation == 0:
			completeCount++
		default:
			status.RepairCount++
		}
	}
	status.ExtentCount++
	if completeCount < placement.ReplicaCount {
		status.UnderReplicatedCount++
	}
	if completeCount == 0 {
		status.UnavailableCount++
	}
}

func (t *table) listShards() []catalog.ShardStatus {
	shardsByName := map[string]*catalog.ShardStatus{}
	for _, listed := range t.entries {
		published := listed.published
		if published == nil {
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
