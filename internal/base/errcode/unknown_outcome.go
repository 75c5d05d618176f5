package errcode

import "errors"

// ErrUnknownOutcome is in the chain of the error of a change that may have taken effect, or may still do so.
var ErrUnknownOutcome = errors.New("the change may or may not take effect")

// IsRetryable reports whether c leaves the outcome of a request open, so that its client may repeat it.
func (c Code) IsRetryable() bool {
	switch c {
	case SequenceGap, Overloaded, ShardUnavailable, CatalogUnavailable, DiskUnavailable, Unreachable, Canceled, Timeout, ScratchFull:
		return true
	}
	return false
}
