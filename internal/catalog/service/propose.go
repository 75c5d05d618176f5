package service

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/rpc/link"
)

// retryDelay separates the attempts of a call while the catalog is unavailable.
const retryDelay = 50 * time.Millisecond

// snapshotProposal takes the snapshot of a query. All queries that arrive before it is sent share one.
var snapshotProposal = state.Proposal{Command: new(state.TakeSnapshot)}

// proposeOnce commits command at most once. Value is the type of its result.
func proposeOnce[Value any](ctx context.Context, s *Service, requestID catalog.RequestID, command state.Command) (Value, error) {
	return submitProposal[Value](ctx, s, state.Proposal{RequestID: requestID, Command: command})
}

// submitProposal commits proposal at most once, and not at all if the client of ctx is already gone.
func submitProposal[Value any](ctx context.Context, s *Service, proposal state.Proposal) (value Value, err error) {
	if needsEpoch(proposal.Command) {
		if err := s.maybeStartEpoch(ctx); err != nil {
			return value, err
		}
	}
	if err := s.checkMemory(ctx, proposal.Command); err != nil {
		return value, err
	}
	if err := link.CheckClient(ctx); err != nil {
		return value, err
	}
	result, err := s.proposeToNode(ctx, proposal)
	if err != nil {
		return value, err
	}
	return state.GetValue[Value](result.(state.Result))
}

// proposeToNode gives priority to the two commands that a query waits for.
func (s *Service) proposeToNode(ctx context.Context, proposal state.Proposal) (any, error) {
	if proposal == snapshotProposal {
		return s.node.ProposeShared(ctx, &s.sharedSnapshot)
	}
	if _, isReceipt := proposal.Command.(*state.StoreReceiptPart); isReceipt {
		return s.node.ProposeUrgently(ctx, s.encodeProposal(proposal))
	}
	return s.node.Propose(ctx, s.encodeProposal(proposal))
}

func (s *Service) encodeProposal(proposal state.Proposal) []byte {
	proposal.Time = time.UnixMicro(s.timeSource.GetEstimate(s.machine.GetTime()))
	return proposal.Encode()
}

// executeOnce is proposeOnce for a command without a request ID or a result.
func (s *Service) executeOnce(ctx context.Context, command state.Command) error {
	_, err := proposeOnce[any](ctx, s, 0, command)
	return err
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

// readLatest is readAfterBarrier for what clients see. It fails during a restore, when the catalog would appear to be empty.
func readLatest[Value any](ctx context.Context, s *Service, read func(kv.Reader) (Value, error)) (Value, error) {
	return readAfterBarrier(ctx, s, guardRestore(s, read))
}

// readLatestUrgently is readLatest for a statement. Its barrier has the priority of a snapshot.
func readLatestUrgently[Value any](ctx context.Context, s *Service, read func(kv.Reader) (Value, error)) (Value, error) {
	return readAfterWait(ctx, s, s.node.WaitForUrgentBarrier, guardRestore(s, read))
}

// guardRestore returns read, preceded by a check that no restore is in progress.
func guardRestore[Value any](s *Service, read func(kv.Reader) (Value, error)) func(kv.Reader) (Value, error) {
	return func(store kv.Reader) (value Value, err error) {
		if err := s.machine.CheckNoRestore(); err != nil {
			return value, err
		}
		return read(store)
	}
}

// readAfterBarrier is readLocal after every command that was committed before the call.
func readAfterBarrier[Value any](ctx context.Context, s *Service, read func(kv.Reader) (Value, error)) (Value, error) {
	return readAfterWait(ctx, s, s.node.WaitForBarrier, read)
}

func readAfterWait[Value any](ctx context.Context, s *Service, waitForBarrier func(context.Context) error, read func(kv.Reader) (Value, error)) (Value, error) {
	return retryWhileUnavailable(ctx, func() (value Value, err error) {
		if err := waitForBarrier(ctx); err != nil {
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
