package service

import (
	"context"
	"errors"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// Attempt is one of the copies of a request that a client sends, to any coordinators.
// The request makes at most one change through a Service, and every copy gets the first result.
type Attempt struct {
	// GetID returns the ID that all copies share. It is called only after the request's body has been read. Nil means no ID.
	GetID func() catalog.RequestID
	// SendTime is zero if the client has not stated it.
	SendTime time.Time
}

type attemptKey struct{}

// WithAttempt returns the context in which attempt is served.
func WithAttempt(ctx context.Context, attempt Attempt) context.Context {
	return context.WithValue(ctx, attemptKey{}, attempt)
}

func getAttempt(ctx context.Context) Attempt {
	attempt, _ := ctx.Value(attemptKey{}).(Attempt)
	return attempt
}

// ExtendAttempt returns a context whose attempt may be late by a further duration, in which this coordinator has worked on it.
func ExtendAttempt(ctx context.Context, duration time.Duration) context.Context {
	attempt := getAttempt(ctx)
	if !attempt.SendTime.IsZero() {
		attempt.SendTime = attempt.SendTime.Add(duration)
	}
	return WithAttempt(ctx, attempt)
}

// LateRequestError is state.ErrLateRequest with the time by which a client that is still waiting can correct its clock.
type LateRequestError struct{ CatalogTime time.Time }

func (e *LateRequestError) Error() string { return state.ErrLateRequest.Error() }

func (e *LateRequestError) Unwrap() error { return state.ErrLateRequest }

// propose commits command exactly once for all attempts of the request of ctx, unless ctx ends first.
func propose[Value any](ctx context.Context, s *Service, command state.Command) (value Value, err error) {
	attempt, now := getAttempt(ctx), s.GetTime()
	proposal := state.Proposal{RequestID: catalog.NewRequestID(), RequestTime: s.getCatalogTime(), Command: command}
	if attempt.GetID != nil {
		proposal.RequestID = attempt.GetID()
	}
	if !attempt.SendTime.IsZero() {
		proposal.RequestTime = attempt.SendTime.UnixMicro()
	}
	// A time in the future would keep the attempt valid for longer than the catalog keeps its result.
	if attempt.SendTime.Sub(now) > state.MaxRequestDelay {
		return value, &LateRequestError{CatalogTime: now}
	}
	value, err = retryWhileUnavailable(ctx, func() (Value, error) { return submitProposal[Value](ctx, s, proposal) })
	if errors.Is(err, state.ErrLateRequest) {
		err = &LateRequestError{CatalogTime: s.GetTime()}
	}
	return value, err
}

// confirmLeadership keeps a leader that was paused or cut off from forwarding a call, which its worker has long abandoned, to its successor.
func (s *Service) confirmLeadership(ctx context.Context) error {
	if err := s.node.WaitForBarrier(ctx); err != nil {
		return err
	}
	if s.node.GetStatus().Role != consensus.Leader {
		return errcode.New(errcode.CatalogUnavailable, "coordinator %s is no longer the leader", s.config.Consensus.Name)
	}
	return nil
}
