package sql

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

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

// location is the bytes [start, end) of the SQL text source.
type location struct {
	source     string
	start, end int
}

func (l location) getText() string { return l.source[l.start:l.end] }

// String returns the 1-based line and column at which the location starts.
func (l location) String() string {
	before := l.source[:l.start]
	column := utf8.RuneCountInString(before[strings.LastIndexByte(before, '\n')+1:]) + 1
	return fmt.Sprintf("line %d, column %d", 1+strings.Count(before, "\n"), column)
}

// locatedError is an error whose message names location.
type locatedError struct {
	error
	location location
}

func (e *locatedError) Unwrap() error { return e.error }

// wrapError adds the location to err, unless err is nil or already has one.
func (l location) wrapError(err error) error {
	if err == nil || GetErrorPosition(err) > 0 {
		return err
	}
	return &locatedError{fmt.Errorf("%w (%s)", err, l), l}
}

func (l location) newSyntaxError(problem string) error {
	return &locatedError{errcode.New(errcode.SyntaxError, "syntax error at %s: %s", l, problem), l}
}

// GetErrorPosition returns the 1-based position, in characters of the SQL text, that err is about, or 0.
func GetErrorPosition(err error) int {
	if located, ok := errors.AsType[*locatedError](err); ok {
		return utf8.RuneCountInString(located.location.source[:located.location.start]) + 1
	}
	return 0
}

func abbreviate(text string) string {
	const maxRunes = 80
	runeCount := 0
	for offset := range text {
		if runeCount++; runeCount > maxRunes {
			return text[:offset] + "..."
		}
	}
	return text
}

func newUnsupportedError(format string, arguments ...any) error {
	return errcode.New(errcode.Unsupported, format, arguments...)
}

func newInvalidError(format string, arguments ...any) error {
	return errcode.New(errcode.InvalidInput, format, arguments...)
}

func newTooLargeError(format string, arguments ...any) error {
	return errcode.New(errcode.TooLarge, format, arguments...)
}
