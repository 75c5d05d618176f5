package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// leaderHealth is the part of the status that changes too often to be replicated, so only the leader has it.
type leaderHealth struct {
	// Workers has the last heartbeat of each worker, by name.
	Workers      map[string]catalog.Health `cbor:"1,keyasint"`
	NoSpaceCount int64                     `cbor:"2,keyasint,omitempty"`
}

var listHealthProcedure = rpc.Procedure[struct{}, leaderHealth]{Method: 63, Lane: rpc.Bulk}

func (s *Service) listHealth(context.Context, *struct{}) (*leaderHealth, error) {
	workers, healthByName := s.GetRoster().Workers, map[string]catalog.Health{}
	for id, health := range s.liveness.listHealth() {
		if id < len(workers) {
			health.RefusedExtents = nil
			healthByName[workers[id].Peer.Name] = health
		}
	}
	return &leaderHealth{Workers: healthByName, NoSpaceCount: s.noSpaceCount.Load()}, nil
}

// addWorkerHealth completes status from the leader's heartbeats. If the leader does not answer, those fields stay zero.
func (s *Service) addWorkerHealth(ctx context.Context, status *catalog.Status) {
	ctx, cancel := context.WithTimeout(ctx, memberStatusTimeout)
	defer cancel()
	reported, err := listHealthProcedure.Call(ctx, s.config.Consensus.Transport, s.node.GetStatus().Leader, &struct{}{})
	if err != nil {
		return
	}
	status.NoSpaceCount = int(reported.NoSpaceCount)
	for index := range status.Workers {
		if worker := &status.Workers[index]; !worker.IsDown {
			health := reported.Workers[worker.Peer.Name]
			worker.StoredBytes, worker.Disk, worker.Version = health.StoredBytes, health.Disk, health.Version
			status.PendingCompactions += health.PendingCompactions
		}
	}
}

// listHealth returns the last heartbeats, indexed by worker. That of a worker that is late is zero.
func (l *liveness) listHealth() []catalog.Health {
	l.mu.Lock()
	defer l.mu.Unlock()
	healths, interval := make([]catalog.Health, len(l.observations)), getHeartbeatInterval(len(l.observations))
	for id := range l.observations {
		if o := &l.observations[id]; o.timeSinceCall <= interval+heartbeatGrace {
			healths[id] = o.health
		}
	}
	return healths
}

// listWorkersNeedingSpace returns the running workers whose disks are full, or nearly so.
func (l *liveness) listWorkersNeedingSpace() (workers []snapshot.WorkerID) {
	for id, health := range l.listHealth() {
		if health.NeedsSpace() {
			workers = append(workers, snapshot.WorkerID(id))
		}
	}
	return workers
}

// isPartlyHung returns catalog.Health.IsPartlyHung of the worker's last heartbeat, or false if that is late.
func (l *liveness) isPartlyHung(id snapshot.WorkerID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int(id) < len(l.observations) && l.observations[id].health.IsPartlyHung && !l.observations[id].isLate(getHeartbeatInterval(len(l.observations)))
}
