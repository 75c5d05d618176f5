package service

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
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

// checkObservation refuses a worker that has seen a commit that these coordinators lack because they are an outdated copy.
// After a recovery, which raises generation, the operator has accepted such a loss.
func (s *Service) checkObservation(request *catalog.RegisterRequest, generation uint64) error {
	observation := request.LastObservation
	if observation == nil || observation.Position.Generation < generation {
		return nil
	}
	current := s.getCoordinatorList().NewObservation(s.getAppliedPosition())
	if !observation.IsLostIn(current, s.node.ListDepartures()) {
		return nil
	}
	return errcode.New(errcode.Conflict, "worker %q has seen commits of the coordinators %v that their moved directories lack; "+
		"stop these coordinators, and move the current directories instead; to accept the loss of the later batches, "+
		"delete the file \"position\" in the worker's data directory", request.Registration.Peer.Name, observation.Addresses)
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
	workerName  string
	workerEpoch *uint64 // nil after an error
	err         error
}

// announceCoordinators calls each worker that is not removed, unless delivered has the same announcement for it.
func (s *Service) announceCoordinators(ctx context.Context, delivered map[snapshot.WorkerID]announcement) ([]*announcementResult, error) {
	list := s.getCoordinatorList()
	request := catalog.CoordinatorAnnouncement{
		List: list, IsConfirmed: s.node.IsConfirmed(list.Peers), LeaderID: s.leaderID, Departures: s.node.ListDepartures(),
	}
	// Only the worker that has acknowledged the last commit may know of it, so all are asked before any follows a move.
	if request.IsConfirmed && list.Epoch > 0 {
		probe := request
		probe.IsProbe = true
		results, err := s.sendAnnouncement(ctx, probe, delivered)
		if err != nil {
			return nil, err
		}
		request.IsOutdated = slices.ContainsFunc(results, (*announcementResult).hasLaterCommits)
	}
	return s.sendAnnouncement(ctx, request, delivered)
}

func (r *announcementResult) hasLaterCommits() bool { return errcode.Get(r.err) == errcode.SequenceGap }

// sendAnnouncement sends template, with the recipient's ProcessID, to the workers that announceCoordinators describes.
func (s *Service) sendAnnouncement(
	ctx context.Context, template catalog.CoordinatorAnnouncement, delivered map[snapshot.WorkerID]announcement,
) ([]*announcementResult, error) {
	var healths []state.WorkerHealth
	var workers []snapshot.Worker
	if err := s.node.View(func(kv.Reader) { healths, workers = s.machine.ListWorkerHealth(), s.GetRoster().Workers }); err != nil {
		return nil, err
	}
	var results []*announcementResult
	calls := panics.NewErrorGroup()
	calls.SetLimit(maxParallelAddressChecks)
	for id, health := range healths {
		next := announcement{incarnation: health.Incarnation, epoch: template.List.Epoch, isConfirmed: template.IsConfirmed}
		if health.IsRemoved || delivered[health.Incarnation.Worker] == next {
			continue
		}
		result := &announcementResult{announcement: next, workerName: workers[id].Peer.Name}
		results = append(results, result)
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
			defer cancel()
			request := template
			request.ProcessID = health.ProcessID
			result.workerEpoch, result.err = catalog.SetCoordinatorsProcedure.Call(ctx, s.config.Consensus.Transport, workers[id].Peer, &request)
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}
