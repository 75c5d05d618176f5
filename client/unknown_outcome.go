package client

import (
	"context"
	"errors"
	"net"
)

// ErrUnknownOutcome is in the chain of the error of a call that may have reached a node, and has got no final reply.
// If the call is a change, that may have taken effect, or may still do so.
var ErrUnknownOutcome = errors.New("a change may or may not take effect")

// unknownOutcomeError keeps the message of its cause, because the client cannot tell a statement that changes from one that reads.
type unknownOutcomeError struct{ error }

func (e unknownOutcomeError) Unwrap() []error { return []error{e.error, ErrUnknownOutcome} }

// retryChange is retry for attempts that share a request ID. A final reply then is the outcome of all of them.
func (c *Client) retryChange(ctx context.Context, attempt func(server string) error) error {
	hasOpenAttempt := false
	err := c.retry(ctx, isRetryableQueryError, func(server string) error {
		err := attempt(server)
		operation, isNetworkError := errors.AsType[*net.OpError](err)
		isUnsent := isNetworkError && operation.Op == "dial"
		hasOpenAttempt = hasOpenAttempt || err != nil && !isUnsent && isRetryableQueryError(err)
		return err
	})
	if err != nil && hasOpenAttempt && isTransient(err) {
		return unknownOutcomeError{err}
	}
	return err
}
