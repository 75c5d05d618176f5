package sql

import (
	"errors"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// ErrUndefinedColumn is in the chain of the error for a name that is no column.
var ErrUndefinedColumn = errors.New("does not exist")

// ErrExcessAliases is in the chain of the error for a relation with more column aliases than columns.
var ErrExcessAliases = errors.New("names are specified")

// ErrUndefinedPosition is in the chain of the error for a number that is no position in a select list.
var ErrUndefinedPosition = errors.New("is not a position in the select list")

// ErrUnequalColumnCounts is in the chain of the error for a set operation whose queries differ in their number of columns.
var ErrUnequalColumnCounts = errors.New("must have the same number of columns")

// ErrSubqueryColumnCount is in the chain of the error for a subquery that is compared with a row of another number of fields.
var ErrSubqueryColumnCount = errors.New("the subquery must return")

func newUnsupportedError(format string, arguments ...any) error {
	return errcode.New(errcode.Unsupported, format, arguments...)
}

func newInvalidError(format string, arguments ...any) error {
	return errcode.New(errcode.InvalidInput, format, arguments...)
}

func newTooLargeError(format string, arguments ...any) error {
	return errcode.New(errcode.TooLarge, format, arguments...)
}
