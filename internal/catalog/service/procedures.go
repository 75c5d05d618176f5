package service

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// registerWorkerProcedures adds the handlers that workers call. Workers retry, so the handlers propose only once.
func (s *Service) registerWorkerProcedures(mux *rpc.Mux) {
	catalog.RegisterProcedure.Handle(mux, s.locateRegistrar, s.registerWorker)
	catalog.HeartbeatProcedure.Handle(mux, s.LocateLeader, s.answerHeartbeat)
	catalog.ListAssignmentsProcedure.Handle(mux, s.LocateLeader, s.listAssignments)
	catalog.ReportCopiesProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.reportCopies)
	catalog.OfferCopiesProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.offerCopies)
	catalog.OpenExtentProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.openExtent)
	catalog.ListProbeTargetsProcedure.Handle(mux, s.LocateLeader, s.listProbeTargets)
	catalog.SealExtentProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.sealExtent)
	streams := &streamLeases{service: s, byKey: map[streamKey]*streamLease{}}
	catalog.CommitProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, streams.commitGroup)
	catalog.ListIDsProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, streams.listIDs)
	catalog.ReleaseIDLeaseProcedure.Handle(mux, s.LocateLeader, streams.releaseIDLease)
	catalog.FindPurgedIDsProcedure.Handle(mux, s.LocateLeader, s.findPurgedIDs)
	catalog.CheckBatchesProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.checkBatches)
	catalog.CreateTableProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.createTable)
	catalog.ListTablesProcedure.Handle(mux, s.LocateLeader, s.listTables)
	catalog.ListLoadsProcedure.Handle(mux, s.LocateLeader, s.listLoads)
	catalog.ReadLoadFeedProcedure.Handle(mux, s.LocateLeader, s.ReadLoadFeed)
	catalog.UpdateClaimProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.UpdateClaim)
	catalog.SetLoadTimesProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.SetLoadTimes)
	catalog.UpdateFollowerMarkProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.serveFollowerMark)
	catalog.UpdateFollowerProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.serveFollowerUpdate)
	catalog.GetSourceStatusProcedure.Handle(mux, s.LocateLeader, s.GetSourceStatus)
	catalog.AcceptRejectsProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.AcceptRejects)
	catalog.ReportExpiredTimeProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.ReportExpiredTime)
}

// LocateLeader is the leader.Locator of this coordinator.
func (s *Service) LocateLeader(caller leader.Caller) (peer rpc.Peer, isSelf bool) {
	status := s.node.GetStatus()
	// The caller may be left over from a history that a cold copy has undone, so it does not stop
	// this coordinator. If it is one of listMemberWorkers, it goes down, and newGenerationCheck asks it.
	if caller.ClusterID == status.ClusterID && caller.Number > status.Generation {
		return rpc.Peer{}, false
	}
	if caller.MinAddressEpoch > s.node.GetAddressEpoch() {
		return rpc.Peer{}, false
	}
	if status.Role == consensus.Leader && !s.mayServeObservation(caller.Observation) {
		return rpc.Peer{}, false
	}
	return status.Leader, status.Role == consensus.Leader
}

// locateRegistrar is LocateLeader, except that it leaves a caller of another cluster or a later generation to registerWorker, which knows its name.
func (s *Service) locateRegistrar(caller leader.Caller) (peer rpc.Peer, isSelf bool) {
	if status := s.node.GetStatus(); caller.ClusterID != 0 && caller.ClusterID != status.ClusterID || caller.Number > status.Generation {
		caller = leader.Caller{}
	}
	return s.LocateLeader(caller)
}

func (s *Service) registerWorker(ctx context.Context, request *catalog.RegisterRequest) (*catalog.RegisterReply, error) {
	status := s.node.GetStatus()
	clusterID, registration := catalog.ClusterID(status.ClusterID), request.Registration
	if registration.ClusterID != 0 && registration.ClusterID != clusterID {
		return nil, errcode.New(errcode.Conflict, "the data directory of worker %q belongs to cluster %016x, but these coordinators are cluster %016x",
			registration.Peer.Name, registration.ClusterID, clusterID)
	}
	if name := registration.Peer.Name; request.Generation > status.Generation {
		if slices.ContainsFunc(s.listMemberWorkers(), func(worker snapshot.Worker) bool { return worker.Peer.Name == name }) {
			s.node.ObserveGeneration(status.ClusterID, request.Generation)
		}
		return nil, errcode.New(errcode.CatalogUnavailable, "worker %q has joined generation %d, but these coordinators are generation %d; "+
			"correct its --join, or if they were restored from a cold copy, empty its data directory", name, request.Generation, status.Generation)
	}
	if err := s.checkObservation(ctx, request); err != nil {
		return nil, err
	}
	if err := s.checkNoRefusal(errcode.ShardUnavailable, registration.Peer.Name); err != nil {
		return nil, err
	}
	if err := s.checkAddress(ctx, registration.Peer); err != nil {
		return nil, err
	}
	if err := s.evictions.checkRegistration(registration, s.GetRoster()); err != nil {
		return nil, err
	}
	command := &state.RegisterWorker{Registration: registration, MaxExtent: request.MaxExtent, MaxID: uint64(request.MaxRevision)}
	if request.Generation < status.Generation {
		command.MaxID = max(command.MaxID, uint64(request.MaxExtent))
	}
	incarnation, err := proposeOnce[catalog.Incarnation](ctx, s, request.RequestID, command)
	s.maybeConfirmTime(ctx)
	if err != nil {
		return nil, err
	}
	list := s.getCoordinatorList()
	return &catalog.RegisterReply{
		Incarnation: incarnation, ClusterID: clusterID, Generation: status.Generation,
		Coordinators: list.Peers, AddressEpoch: list.Epoch, FormerCoordinators: list.Former,
	}, nil
}

// isLostRevision reports whether revision, which was committed before the call, is above the catalog's even after a barrier.
// The catalog has then been replaced, and this member is not merely lagging. The result is false if the barrier fails.
func (s *Service) isLostRevision(ctx context.Context, revision catalog.Revision) bool {
	exceedsCatalog := func() bool {
		isAbove, _ := readLocal(s, func(kv.Reader) (bool, error) { return revision > s.machine.GetRevision(), nil })
		return isAbove
	}
	return exceedsCatalog() && s.node.WaitForBarrier(ctx) == nil && exceedsCatalog()
}

func (s *Service) answerHeartbeat(ctx context.Context, request *catalog.HeartbeatRequest) (*catalog.HeartbeatReply, error) {
	isLost, _ := s.hasLostPositions(ctx, request.Position) // It is false after an error, and the next heartbeat repeats it.
	isLost = isLost || s.isLostRevision(ctx, max(request.Incarnation.Revision, request.LastChange.Revision))
	reply, err := readLocal(s, func(kv.Reader) (*catalog.HeartbeatReply, error) {
		// The revision of a lost registration or restore can be above the current one, which would look like a lagging coordinator.
		if isLost || request.Generation < s.node.GetStatus().Generation {
			return &catalog.HeartbeatReply{Successor: new(rpc.Peer)}, nil
		}
		request.IsUnverified = request.IsUnverified || !s.machine.IsKnownChange(request.Incarnation.Worker, request.LastChange)
		return s.machine.AnswerHeartbeat(request.Incarnation, request.LastChange)
	})
	if err != nil {
		return nil, err
	}
	if reply.Successor == nil {
		s.liveness.observeHeartbeat(request)
		s.refusedWorkers.deleteRefusal(request.Incarnation)
	} else if name := reply.Successor.Name; name != "" {
		s.evictions.recordEviction(name, request.Incarnation.Revision)
	}
	reply.LeaderID, reply.Observation = s.leaderID, s.getObservation()
	reply.IntervalMilliseconds = uint32(getHeartbeatInterval(len(s.GetRoster().Workers)).Milliseconds())
	return reply, nil
}

func (s *Service) listAssignments(ctx context.Context, request *catalog.AssignmentRequest) (*catalog.AssignmentList, error) {
	list, err := readLocal(s, func(kv.Reader) (*catalog.AssignmentList, error) { return s.machine.ListAssignments(request) })
	// The worker ignores this list, and asks again. If the catalog was rolled back, an epoch takes it past the lost revisions.
	if err == nil && list.Revision < request.Since {
		err = s.maybeStartEpoch(ctx)
	}
	return list, err
}

func (s *Service) reportCopies(ctx context.Context, request *catalog.ReportRequest) (*struct{}, error) {
	err := s.executeOnce(ctx, &state.ReportCopies{Request: *request})
	if err == nil && len(request.Digests) > 0 {
		_ = s.confirmExtents(ctx) // This only saves queries the wait for the control loop, which repeats it.
	}
	return &struct{}{}, err
}

func (s *Service) offerCopies(ctx context.Context, request *catalog.OfferRequest) (*catalog.OfferReply, error) {
	command, err := readLocal(s, func(kv.Reader) (*state.OfferCopies, error) {
		command := &state.OfferCopies{Request: *request}
		workers := s.machine.ListWorkerHealth()
		for id, verification := range s.listCopyVerification() {
			if verification != placement.Verified && !workers[id].IsDown {
				command.Unconfirmed = append(command.Unconfirmed, snapshot.WorkerID(id))
			}
		}
		return command, nil
	})
	if err != nil {
		return nil, err
	}
	reply, err := proposeOnce[catalog.OfferReply](ctx, s, 0, command)
	return &reply, err
}

func (s *Service) openExtent(ctx context.Context, request *catalog.OpenRequest) (*catalog.OpenReply, error) {
	if err := s.maybeMarkUp(ctx, request.Incarnation); err != nil {
		return nil, err
	}
	options := request.Options
	suspects := s.liveness.shareSuspects(request.Incarnation.Worker, options.Avoid)
	var release func()
	command, err := readLocal(s, func(kv.Reader) (command *state.OpenExtent, err error) {
		command, release, err = s.machine.PlanExtent(request.Incarnation, options, suspects...)
		return command, err
	})
	if err != nil {
		return nil, err
	}
	command.Token = s.extentToken
	// View fails only if this member has to restore its state, which drops the reservation too.
	defer func() { _ = s.node.View(func(kv.Reader) { release() }) }()
	return proposeOnce[*catalog.OpenReply](ctx, s, request.RequestID, command)
}

// maybeMarkUp clears the Down flag of a writer that calls before its next heartbeat, so that its extent is local.
func (s *Service) maybeMarkUp(ctx context.Context, writer catalog.Incarnation) error {
	if workers := s.GetRoster().Workers; int(writer.Worker) >= len(workers) || !workers[writer.Worker].Down {
		return nil
	}
	if isReachable := s.liveness.observeCall(writer); !isReachable {
		return nil
	}
	return s.executeOnce(ctx, &state.SetWorkerHealth{Workers: []state.WorkerHealth{{Incarnation: writer}}})
}

func (s *Service) sealExtent(ctx context.Context, extent *snapshot.ExtentID) (*snapshot.Sequence, error) {
	batchCounts, err := proposeOnce[[]snapshot.Sequence](ctx, s, 0, &state.SealExtents{Extents: []snapshot.ExtentID{*extent}})
	if err != nil {
		return nil, err
	}
	return &batchCounts[0], nil
}

// checkBatches confirms a refusal or a duplicate on the latest state, because a deposed leader would report committed
// batches as a gap, and acknowledge a retracted one. The commit checks the new batches again.
func (s *Service) checkBatches(ctx context.Context, request *catalog.CheckRequest) (*[]catalog.IdentityCheckResult, error) {
	check := func(store kv.Reader) (*[]catalog.IdentityCheckResult, error) {
		if err := s.machine.CheckDefinition(request.Table, request.Group.Definition); err != nil {
			return nil, err
		}
		now := s.GetTime()
		results := s.machine.CheckBatches(store, request.Table, request.Group.Batches, now)
		return new(s.machine.AddCutoff(results, request.Table, now.UnixMicro())), nil
	}
	results, err := readLocal(s, check)
	isFinal := func(result catalog.IdentityCheckResult) bool {
		group := request.Group
		return result.Outcome != catalog.New || group.MinTime <= group.MaxTime && result.CheckCutoff(group.MinTime) != nil
	}
	if errcode.Get(err) == errcode.NotFound || err == nil && slices.ContainsFunc(*results, isFinal) {
		return readLatest(ctx, s, check)
	}
	return results, err
}

func (s *Service) createTable(ctx context.Context, request *catalog.CreateTableRequest) (*catalog.Table, error) {
	if err := s.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return proposeOnce[*catalog.Table](ctx, s, request.RequestID, &state.CreateTable{
		Name:        request.Name,
		Columns:     request.Columns,
		IfNotExists: request.IfNotExists,
		Nonce:       consensus.DrawNonce(),
	})
}

func (s *Service) serveFollowerMark(ctx context.Context, update *catalog.FollowerMarkUpdate) (*string, error) {
	if err := s.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return s.UpdateFollowerMark(ctx, update)
}

func (s *Service) listLoads(ctx context.Context, request *catalog.ListLoadsRequest) (*[]catalog.Load, error) {
	loads, err := s.ListLoads(ctx, request.Table, request.Filter)
	return &loads, err
}
