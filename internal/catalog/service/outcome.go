package service

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
)

// settlementTimeout limits the command that records an outcome, whose request may have been canceled. It outlasts an election.
const settlementTimeout = 5 * time.Second

// WithRequestID returns ctx with a new request ID, unless the client has sent one. A statement that can be
// canceled needs it, so that the record of its failure blocks a command or a batch that is still in flight.
func WithRequestID(ctx context.Context) context.Context {
	attempt := getAttempt(ctx)
	if attempt.GetID == nil {
		id := catalog.NewRequestID()
		attempt.GetID = func() catalog.RequestID { return id }
	}
	return WithAttempt(ctx, attempt)
}

// GetRequestID returns the ID that all attempts of the request share. ctx must derive from a result of WithRequestID.
func GetRequestID(ctx context.Context) catalog.RequestID { return getAttempt(ctx).GetID() }

// hasClientID reports whether the client can repeat the request.
func (a Attempt) hasClientID() bool { return a.GetID != nil && a.GetID().IsClientRequest() }

// settleRequest ends an attempt that has got outcome, which may be nil, without a result from its command. It returns the
// request's result if the catalog has one, and otherwise makes outcome that result. Value is the command's result type.
// An error is final only if it is recorded. Every other one wraps errcode.ErrUnknownOutcome, or is a LateRequestError.
func settleRequest[Value any](ctx context.Context, s *Service, outcome error) (Value, error) {
	return proposeSettlement[Value](ctx, s, new(state.SettleRequest), outcome)
}

func proposeSettlement[Value any](ctx context.Context, s *Service, command *state.SettleRequest, outcome error) (value Value, err error) {
	attempt, code := getAttempt(ctx), errcode.Get(outcome)
	switch {
	case attempt.GetID == nil, errors.Is(outcome, state.ErrLateRequest):
		return value, outcome
	case code == errcode.CatalogUnavailable, code.IsRetryable() && attempt.hasClientID():
		return value, fmt.Errorf("%w; %w", outcome, errcode.ErrUnknownOutcome)
	case code.IsRetryable(): // No other attempt will follow. The stored code must not make propose retry.
		command.Failure = state.NewFailure(errcode.New(errcode.Aborted, "%w", outcome))
	case outcome != nil:
		command.Failure = state.NewFailure(outcome)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), settlementTimeout)
	defer cancel()
	value, err = propose[Value](ctx, s, command)
	switch {
	case err == nil, outcome == nil:
		return value, err
	case *state.NewFailure(err) == *command.Failure:
		return value, outcome // Unlike its stored form, it has the position in the statement and the SQLSTATE.
	case errcode.Get(err).IsRetryable():
		return value, fmt.Errorf("cannot record the error %q: %w; %w", outcome.Error(), err, errcode.ErrUnknownOutcome)
	}
	return value, err
}

// SettleChange records that an attempt of a statement has failed with cause. It returns nil if any attempt has made the change.
func (s *Service) SettleChange(ctx context.Context, cause error) error {
	_, err := settleRequest[any](ctx, s, cause)
	return err
}

// RefuseChange is SettleChange for an attempt that lacks what the reply to a success needs. It never returns nil.
func (s *Service) RefuseChange(ctx context.Context, cause error) error {
	if err := s.SettleChange(ctx, cause); err != nil {
		return err
	}
	return errcode.New(errcode.Overloaded, "an earlier attempt of the request was accepted, and this coordinator cannot repeat its reply: %w", cause)
}

// BeginInsertion returns the state of the request's INSERT, or its recorded failure. own is what this attempt has resolved.
func (s *Service) BeginInsertion(ctx context.Context, own state.Insertion) (state.Insertion, error) {
	if !getAttempt(ctx).hasClientID() {
		return own, nil
	}
	return propose[state.Insertion](ctx, s, &state.SettleRequest{Insertion: &own})
}

// SettleInsertion is SettleChange for an INSERT, and returns its batch. cause is nil if a worker has acknowledged insertion.Batch.
func (s *Service) SettleInsertion(ctx context.Context, insertion state.Insertion, cause error) (catalog.BatchID, error) {
	if cause == nil && !getAttempt(ctx).hasClientID() {
		return insertion.Batch, nil
	}
	settled, err := proposeSettlement[state.Insertion](ctx, s, &state.SettleRequest{Insertion: &insertion}, cause)
	if cause == nil { // The commit has decided the outcome. The command only keeps it beyond a purge of the table.
		return insertion.Batch, nil
	}
	return settled.Batch, err
}
