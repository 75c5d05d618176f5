package service

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	announcementInterval = time.Second
	announcementTimeout  = time.Second
)

// announcement identifies a catalog.CoordinatorList, and the process of a worker that has stored it.
type announcement struct {
	incarnation catalog.Incarnation
	epoch       uint64
	isConfirmed bool
}

func (s *Service) getCoordinatorList() catalog.CoordinatorList {
	epoch := s.node.GetAddressEpoch() // It is read first, so that Peers is never older.
	return catalog.CoordinatorList{
		ClusterID: catalog.ClusterID(s.node.GetStatus().ClusterID), Epoch: epoch, Peers: s.node.ListMembers(), Former: s.node.ListFormerAddresses(),
	}
}

// newAnnouncementStep returns a control step that sends the coordinators' addresses to each worker until it has stored them.
func (s *Service) newAnnouncementStep() func(context.Context) error {
	var delivered []announcement // by worker ID
	return func(ctx context.Context) error {
		list := s.getCoordinatorList()
		isConfirmed := s.node.IsConfirmed(list.Peers)
		var healths []state.WorkerHealth
		var workers []snapshot.Worker
		if err := s.node.View(func(kv.Reader) { healths, workers = s.machine.ListWorkerHealth(), s.GetRoster().Workers }); err != nil {
			return err
		}
		delivered = append(delivered, make([]announcement, max(len(healths)-len(delivered), 0))...)
		calls := panics.NewErrorGroup()
		calls.SetLimit(maxParallelAddressChecks)
		for id, health := range healths {
			next := announcement{incarnation: health.Incarnation, epoch: list.Epoch, isConfirmed: isConfirmed}
			if health.IsRemoved || delivered[id] == next {
				continue
			}
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
				defer cancel()
				request := &catalog.CoordinatorAnnouncement{List: list, ProcessID: health.ProcessID, IsConfirmed: isConfirmed}
				// A failure is the normal result for a worker that is down.
				if _, err := catalog.SetCoordinatorsProcedure.Call(ctx, s.config.Consensus.Transport, workers[id].Peer, request); err == nil {
					delivered[id] = next
				}
				return nil
			})
		}
		return calls.Wait()
	}
}
