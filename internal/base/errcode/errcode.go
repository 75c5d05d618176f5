// Package errcode classifies errors. A Code survives wrapping and RPCs, and
// decides the HTTP status, the SQLSTATE and whether a client retries.
package errcode

import (
	"context"
	"errors"
	"fmt"
)

// Code is the class of an error, as clients see it in "error.code".
type Code string

// The error classes.
const (
	Internal           Code = "internal"
	InvalidInput       Code = "invalid_input"
	SyntaxError        Code = "syntax_error"
	Unsupported        Code = "unsupported"
	Unauthenticated    Code = "unauthenticated"
	Forbidden          Code = "forbidden"
	NotFound           Code = "not_found"
	Conflict           Code = "conflict"
	SequenceGap        Code = "sequence_gap"
	Expired            Code = "expired"
	TooLarge           Code = "too_large"
	Overloaded         Code = "overloaded"
	ShardUnavailable   Code = "shard_unavailable"
	CatalogUnavailable Code = "catalog_unavailable"
	DiskUnavailable    Code = "disk_unavailable"
	Unreachable        Code = "unreachable"
	Canceled           Code = "canceled"
	Aborted            Code = "aborted" // Someone has canceled the request, so unlike after Canceled its client must not repeat it.
	Timeout            Code = "timeout"
	Panicked           Code = "panicked"     // The request has hit a defect that every node has, so no other node must try it.
	ScratchFull        Code = "scratch_full" // A task needs more of its disk than is free. Its parent asks the other copy, and then reports Overloaded.
)

// GetPublicCode returns the code that clients see, to whom a panic is an internal error like any other.
func (c Code) GetPublicCode() Code {
	if c == Panicked {
		return Internal
	}
	return c
}

// Error is an error with a Code.
type Error struct {
	Code Code
	err  error
}

// New returns an error of class code, formatted as by fmt.Errorf.
func New(code Code, format string, arguments ...any) error {
	return &Error{Code: code, err: fmt.Errorf(format, arguments...)}
}

func (e *Error) Error() string { return e.err.Error() }

func (e *Error) Unwrap() error { return e.err }

// Get returns the outermost Code in the chain of err. A nil error has the
// empty Code, and an unclassified error is Internal.
func Get(err error) Code {
	if classified, ok := errors.AsType[*Error](err); ok {
		return classified.Code
	}
	switch {
	case err == nil:
		return ""
	case errors.Is(err, context.Canceled):
		return Canceled
	case errors.Is(err, context.DeadlineExceeded):
		return Timeout
	}
	return Internal
}
