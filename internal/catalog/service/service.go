// Package service runs the catalog on a coordinator: the API that every coordinator
// offers, the procedures that workers call, and the leader's control loop.
package service

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/wakeup"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/catalog/timesource"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Config configures a Service.
type Config struct {
	// Consensus configures this member. Open sets its StateMachine.
	Consensus consensus.Config
	// RepairDelay is how long a worker is down before its copies are replaced. Zero selects defaultRepairDelays.
	RepairDelay time.Duration
	// Memory is the node's budget, or nil if it is unlimited.
	Memory *memory.Budget
	// GetTableName returns the name of the table that a statement reads, or "". A purge needs it for receipts that record no table ID.
	GetTableName func(sql string) string
	// ReadWallClock is time.Now if nil. Tests replace it to inject skew.
	ReadWallClock func() time.Time
}

// Service is the catalog on one coordinator, leader or not. It is safe for concurrent use.
//
// A method with a context is linearizable. It waits for a quorum until the context ends,
// and then fails with errcode.CatalogUnavailable; a change may still take effect.
type Service struct {
	config Config
	logger *slog.Logger
	node   *consensus.Node
	// machine may be used only inside node.View, except for GetRoster and GetTime.
	machine *state.Machine
	// reserving applies the commands to machine.
	reserving      reservingMachine
	liveness       liveness
	contact        workerContact
	leases         leases
	commits        commitQueue
	evictions      evictionTracker
	refusedWorkers refusedWorkers
	// unknownLeasesSince has, by member index, the time since which every call for its leases has failed. Only enforceRetention uses it.
	unknownLeasesSince map[int]time.Time
	// sharedSnapshot encodes snapshotProposal.
	sharedSnapshot consensus.SharedCommand
	// noSpaceCount is the state.RepairPlan.NoSpaceCount of this member's last plan.
	noSpaceCount atomic.Int64
	copySizes    copySizeCache
	// extraSamples is the budget of extraSampleRate.
	extraSamples *rate.Limiter
	// runningChecks has the column checks of this coordinator's statements.
	runningChecks runningChecks
	// largeReceiptSlot admits one receipt of several parts, so that other commands wait behind at most one of its parts.
	largeReceiptSlot *semaphore.Weighted

	timeSource timesource.Source
	startedAt  time.Time
	// extentToken is the token of the extents that this process opens or confirms. A rollback of the catalog needs a new process.
	extentToken snapshot.Token
	// leaderID is the catalog.HeartbeatReply.LeaderID of this process.
	leaderID catalog.RequestID
	// epochGeneration is the generation in which this process last started an epoch, or nil.
	epochGeneration atomic.Pointer[uint64]

	stop   context.CancelFunc
	closed <-chan struct{}
	tasks  panics.WaitGroup
}

// Open starts the catalog. It does not wait for other coordinators.
func Open(config Config) (*Service, error) {
	if config.ReadWallClock == nil {
		config.ReadWallClock = time.Now
	}
	s := &Service{
		startedAt:        time.Now(),
		extentToken:      drawToken(),
		leaderID:         catalog.NewRequestID(),
		config:           config,
		logger:           cmp.Or(config.Consensus.Logger, slog.New(slog.DiscardHandler)),
		machine:          new(state.Machine),
		leases:           leases{counts: map[snapshot.ID]int{}, exports: map[catalog.RequestID]exportLease{}},
		commits:          commitQueue{wakeups: wakeup.NewSignal()},
		extraSamples:     rate.NewLimiter(extraSampleRate, extraSampleRate),
		largeReceiptSlot: semaphore.NewWeighted(1),
	}
	s.reserving.Machine, s.reserving.reservation = s.machine, config.Memory.NewReservation(memory.Catalog, "the catalog")
	s.sharedSnapshot.Encode = func() []byte { return s.encodeProposal(snapshotProposal) }
	config.Consensus.StateMachine = &s.reserving
	var err error
	if s.node, err = consensus.Open(config.Consensus); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stop, s.closed = stop, ctx.Done()
	s.tasks.OnPanic = panics.Ignore // The writers of a commit round that has panicked time out, and retry.
	s.startControlLoops(ctx)
	s.tasks.GoLoop(ctx, s.runClockReader)
	s.tasks.GoLoop(ctx, s.monitorWorkerContact)
	s.tasks.GoLoop(ctx, s.monitorReplacement)
	s.tasks.GoLoop(ctx, s.runCommitter)
	return s, nil
}

// Register adds the handlers of consensus and of the catalog to mux.
func (s *Service) Register(mux *rpc.Mux) {
	s.node.Register(mux)
	s.registerWorkerProcedures(mux)
	timesource.ReadProcedure.Handle(mux, s.readOwnClocks)
	catalog.CheckRestoreProcedure.Handle(mux, s.LocateLeader, s.checkRestoreAttempt)
	catalog.RecordRefusalProcedure.HandleWithPosition(mux, s.LocateLeader, s.getObservation, s.recordRefusal)
	listOutdatedWorkersProcedure.Handle(mux, s.LocateLeader, s.listOutdatedWorkers)
	listRefusedWorkersProcedure.Handle(mux, s.listRefusedWorkers)
	memberStatusProcedure.Handle(mux, s.getMemberStatus)
	countReachedWorkersProcedure.Handle(mux, s.serveReachedWorkerCount)
	listHealthProcedure.Handle(mux, s.listHealth)
}

// Close stops the service.
func (s *Service) Close() error {
	s.stop()
	s.tasks.Wait()
	return s.node.Close()
}

// GetConsensusStatus returns this member's role. It is ready if it knows a leader.
func (s *Service) GetConsensusStatus() consensus.Status { return s.node.GetStatus() }

// ListMembers returns the coordinators, with their current addresses.
func (s *Service) ListMembers() []rpc.Peer { return s.node.ListMembers() }

// GetStateBytes returns the size of this member's copy of the catalog on disk.
func (s *Service) GetStateBytes() uint64 { return s.node.GetStateBytes() }

// GetRoster returns the workers as this coordinator knows them, without blocking.
// It includes every worker of a View that was acquired before the call.
func (s *Service) GetRoster() *snapshot.Roster { return s.machine.GetRoster() }
