package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
)

// ErrUnknownOutcome is in the chain of the error of a call that may have reached a node, and has got no final reply.
// If the call is a change, that may have taken effect, or may still do so.
var ErrUnknownOutcome = errors.New("a change may or may not take effect")

// unknownOutcomeError keeps the message of its cause, because the client cannot tell a statement that changes from one that reads.
type unknownOutcomeError struct{ error }

func (e unknownOutcomeError) Unwrap() []error { return []error{e.error, ErrUnknownOutcome} }

// retryChange is retry for attempts that share a request ID. A final reply then is the outcome of all of them.
func (c *Client) retryChange(ctx context.Context, attempt func(server string) error) error {
	hasOpenAttempt, err := c.retryAndTrack(ctx, isRetryableQueryError, attempt)
	if err != nil && hasOpenAttempt && !isFinalReply(err) {
		return unknownOutcomeError{err}
	}
	return err
}

// retryBatch is retry for the attempts of a batch. No node records the refusal of a batch, so that says nothing about another attempt.
func (c *Client) retryBatch(ctx context.Context, isRetryable func(error) bool, attempt func(server string) error) error {
	hasOpenAttempt, err := c.retryAndTrack(ctx, isRetryable, attempt)
	if err != nil && hasOpenAttempt {
		return unknownOutcomeError{err}
	}
	return err
}

// retryAndTrack is retry that also reports whether a failed attempt may have taken effect, or may still do so.
func (c *Client) retryAndTrack(ctx context.Context, isRetryable func(error) bool, attempt func(server string) error) (hasOpenAttempt bool, _ error) {
	err := c.retry(ctx, isRetryable, func(server string) error {
		err := attempt(server)
		hasOpenAttempt = hasOpenAttempt || err != nil && !isRefusedAttempt(err) && !isFinalReply(err)
		return err
	})
	return hasOpenAttempt, err
}

// isRefusedAttempt reports whether the attempt with the error err has changed nothing. That says nothing about other attempts.
func isRefusedAttempt(err error) bool {
	if reply, isReply := errors.AsType[*Error](err); isReply {
		isProxyRefusal := reply.Code == "" && reply.StatusCode < http.StatusInternalServerError && !isTransient(err)
		return isProxyRefusal || reply.StatusCode == http.StatusUnauthorized || reply.StatusCode == http.StatusForbidden || !reply.catalogTime.IsZero()
	}
	operation, isNetworkError := errors.AsType[*net.OpError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isRedirect := errors.AsType[*redirectError](err)
	return isNetworkError && operation.Op == "dial" || isUntrusted || isRedirect || errors.Is(err, http.ErrSchemeMismatch)
}

// isFinalReply reports whether err is a node's reply after which no attempt of the request has changed anything, or ever will.
func isFinalReply(err error) bool {
	reply, isReply := errors.AsType[*Error](err)
	return isReply && reply.Code != "" && reply.StatusCode != 0 && !isTransient(err) && !isRefusedAttempt(err)
}
