package service

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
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

// newAnnouncementStep returns a control step that sends the coordinators' addresses to each worker until it has answered.
func (s *Service) newAnnouncementStep() func(context.Context) error {
	delivered := map[snapshot.WorkerID]announcement{}
	return func(ctx context.Context) error {
		results, err := s.announceCoordinators(ctx, delivered)
		for _, result := range results {
			if result.err == nil { // A failure is the normal result for a worker that is down.
				delivered[result.incarnation.Worker] = result.announcement
			}
		}
		return err
	}
}

// announcementResult is the outcome of one call of catalog.SetCoordinatorsProcedure.
type announcementResult struct {
	announcement
	worker    rpc.Peer
	processID catalog.RequestID
	// position is the reply to catalog.ProbeWorkerProcedure, or zero.
	position    logposition.Position
	workerEpoch *uint64 // nil after an error
	err         error
}

// announceCoordinators calls each worker that is not removed, unless delivered has the same announcement for it.
func (s *Service) announceCoordinators(ctx context.Context, delivered map[snapshot.WorkerID]announcement) ([]*announcementResult, error) {
	list := s.getCoordinatorList()
	template := catalog.CoordinatorAnnouncement{List: list, IsConfirmed: s.node.IsConfirmed(list.Peers), LeaderID: s.leaderID}
	results, err := s.listRecipients(&template, delivered)
	if err != nil {
		return nil, err
	}
	// Only the worker that has acknowledged the last commit may know of it, so all are asked before any follows a move.
	if template.IsConfirmed && list.Epoch > 0 {
		if template.IsOutdated, err = s.probeRecipients(ctx, list.Epoch, results); err != nil {
			return nil, err
		}
	}
	return results, callRecipients(ctx, results, func(ctx context.Context, result *announcementResult) {
		request := template
		request.ProcessID, request.VerifiedPosition = result.processID, result.position
		result.workerEpoch, result.err = catalog.SetCoordinatorsProcedure.Call(ctx, s.config.Consensus.Transport, result.worker, &request)
	})
}

func (r *announcementResult) hasLaterCommits() bool { return errcode.Get(r.err) == errcode.SequenceGap }

// probeRecipients sets the position of each of recipients that answers, and reports whether the catalog lacks one.
func (s *Service) probeRecipients(ctx context.Context, epoch uint64, recipients []*announcementResult) (isOutdated bool, err error) {
	probe := &catalog.CoordinatorProbe{Epoch: epoch, LeaderID: s.leaderID}
	err = callRecipients(ctx, recipients, func(ctx context.Context, recipient *announcementResult) {
		if position, err := catalog.ProbeWorkerProcedure.Call(ctx, s.config.Consensus.Transport, recipient.worker, probe); err == nil {
			recipient.position = *position
		}
	})
	if err != nil {
		return false, err
	}
	positions := make([]logposition.Position, len(recipients))
	for index, recipient := range recipients {
		positions[index] = recipient.position
	}
	return s.hasLostPositions(ctx, positions...)
}

// listRecipients returns an empty result for each of the workers that announceCoordinators describes.
func (s *Service) listRecipients(template *catalog.CoordinatorAnnouncement, delivered map[snapshot.WorkerID]announcement) ([]*announcementResult, error) {
	var healths []state.WorkerHealth
	var workers []snapshot.Worker
	if err := s.node.View(func(kv.Reader) { healths, workers = s.machine.ListWorkerHealth(), s.GetRoster().Workers }); err != nil {
		return nil, err
	}
	var recipients []*announcementResult
	for id, health := range healths {
		next := announcement{incarnation: health.Incarnation, epoch: template.List.Epoch, isConfirmed: template.IsConfirmed}
		if !health.IsRemoved && delivered[health.Incarnation.Worker] != next {
			recipients = append(recipients, &announcementResult{announcement: next, worker: workers[id].Peer, processID: health.ProcessID})
		}
	}
	return recipients, nil
}

// callRecipients runs call for each of recipients, in parallel and with announcementTimeout.
func callRecipients(ctx context.Context, recipients []*announcementResult, call func(context.Context, *announcementResult)) error {
	calls := panics.NewErrorGroup()
	calls.SetLimit(maxParallelAddressChecks)
	for _, recipient := range recipients {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
			defer cancel()
			call(ctx, recipient)
			return nil
		})
	}
	return calls.Wait()
}
