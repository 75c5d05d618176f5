// Package service runs the catalog on a coordinator: the API that every coordinator
// offers, the procedures that workers call, and the leader's control loop.
package service

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/clock"
	"github.com/shardstat/shardstat/internal/consensus"
	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/kv"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/snapshot"
	"github.com/shardstat/shardstat/internal/wakeup"
)

// DefaultRepairDelay outlasts a restart of a worker's process.
const DefaultRepairDelay = 15 * time.Second

// retryDelay separates the attempts of a call while the catalog is unavailable.
const retryDelay = 50 * time.Millisecond

// Config configures a Service.
type Config struct {
	// Consensus configures this member. Open sets its StateMachine.
	Consensus consensus.Config
	// RepairDelay is how long a worker is down before its copies are replaced. Zero selects DefaultRepairDelay.
	RepairDelay time.Duration
}

// Service is the catalog on one coordinator, leader or not. It is safe for concurrent use.
//
// A method with a context is linearizable. It waits for a quorum until the context ends,
// and then fails with errcode.CatalogUnavailable; a change may still take effect.
type Service struct {
	config Config
	logger *slog.Logger
	node   *consensus.Node
	// machine may be used only inside node.View, except for GetRoster.
	machine  *state.Machine
	liveness liveness
	leases   leases
	commits  commitQueue
	receipts receiptQueue

	stop   context.CancelFunc
	closed <-chan struct{}
	tasks  sync.WaitGroup
}

// Open starts the catalog. It does not wait for other coordinators.
func Open(config Config) (*Service, error) {
	config.RepairDelay = cmp.Or(config.RepairDelay, DefaultRepairDelay)
	s := &Service{
		config:   config,
		logger:   cmp.Or(config.Consensus.Logger, slog.New(slog.DiscardHandler)),
		machine:  new(state.Machine),
		leases:   leases{counts: map[snapshot.ID]int{}},
		commits:  commitQueue{wakeups: wakeup.NewSignal()},
		receipts: receiptQueue{wakeups: wakeup.NewSignal()},
	}
	config.Consensus.StateMachine = s.machine
	var err error
	if s.node, err = consensus.Open(config.Consensus); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stop, s.closed = stop, ctx.Done()
	s.startControlLoops(ctx)
	s.tasks.Go(func() { s.runCommitter(ctx) })
	s.tasks.Go(func() { s.runReceiptWriter(ctx) })
	return s, nil
}

// Register adds the handlers of consensus and of the catalog to mux.
func (s *Service) Register(mux *rpc.Mux) {
	s.node.Register(mux)
	s.registerWorkerProcedures(mux)
	memberStatusProcedure.Handle(mux, s.getMemberStatus)
}

// Close tries to store the queued receipts, and stops the service.
func (s *Service) Close() error {
	s.stop()
	s.tasks.Wait()
	return s.node.Close()
}

// GetConsensusStatus returns this member's role. It is ready if it knows a leader.
func (s *Service) GetConsensusStatus() consensus.Status { return s.node.GetStatus() }

// GetRoster returns the workers as this coordinator knows them, without blocking.
// It includes every worker of a View that was acquired before the call.
func (s *Service) GetRoster() *snapshot.Roster { return s.machine.GetRoster() }

// proposeOnce commits command at most once. Value is the type of its result.
func proposeOnce[Value any](ctx context.Context, s *Service, requestID catalog.RequestID, command state.Command) (value Value, err error) {
	result, err := s.node.Propose(ctx, state.Proposal{Time: time.Now(), RequestID: requestID, Command: command}.Encode())
	if err != nil {
		return value, err
	}
	return state.GetValue[Value](result.(state.Result))
}

// propose commits command exactly once, unless ctx ends first.
func propose[Value any](ctx context.Context, s *Service, command state.Command) (Value, error) {
	requestID := catalog.NewRequestID()
	return retryWhileUnavailable(ctx, func() (Value, error) { return proposeOnce[Value](ctx, s, requestID, command) })
}

// execute is propose for a command without a result.
func (s *Service) execute(ctx context.Context, command state.Command) error {
	_, err := propose[any](ctx, s, command)
	return err
}

// readLocal runs read on this member's state, which may be stale. Commands wait for it.
func readLocal[Value any](s *Service, read func(kv.Reader) (Value, error)) (value Value, err error) {
	if viewErr := s.node.View(func(store kv.Reader) { value, err = read(store) }); viewErr != nil {
		return value, viewErr
	}
	return value, err
}

// readLatest is readLocal after every command that was committed before the call.
func readLatest[Value any](ctx context.Context, s *Service, read func(kv.Reader) (Value, error)) (Value, error) {
	return retryWhileUnavailable(ctx, func() (value Value, err error) {
		if err := s.node.WaitForBarrier(ctx); err != nil {
			return value, err
		}
		return readLocal(s, read)
	})
}

func retryWhileUnavailable[Value any](ctx context.Context, attempt func() (Value, error)) (Value, error) {
	cause := errcode.New(errcode.CatalogUnavailable, "the catalog did not answer before the timeout")
	for {
		value, err := attempt()
		switch errcode.Get(err) {
		case errcode.Timeout:
			return value, cause
		case errcode.CatalogUnavailable:
			if cause = err; clock.Sleep(ctx, retryDelay) != nil {
				return value, cause
			}
		default:
			return value, err
		}
	}
}
