package syntax

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// Location is the bytes [Start, End) of the SQL text Source.
type Location struct {
	Source     string
	Start, End int
}

// GetText returns the text at the location.
func (l Location) GetText() string { return l.Source[l.Start:l.End] }

// String returns the 1-based line and column at which the location starts.
func (l Location) String() string {
	before := l.Source[:l.Start]
	column := utf8.RuneCountInString(before[strings.LastIndexByte(before, '\n')+1:]) + 1
	return fmt.Sprintf("line %d, column %d", 1+strings.Count(before, "\n"), column)
}

// locatedError is an error whose message names location.
type locatedError struct {
	error
	location Location
}

func (e *locatedError) Unwrap() error { return e.error }

// WrapError adds the location to err, unless err is nil or already has one.
func (l Location) WrapError(err error) error {
	if err == nil || GetErrorPosition(err) > 0 {
		return err
	}
	return &locatedError{fmt.Errorf("%w (%s)", err, l), l}
}

func (l Location) newSyntaxError(problem string) error {
	return &locatedError{errcode.New(errcode.SyntaxError, "syntax error at %s: %s", l, problem), l}
}

// GetErrorPosition returns the 1-based position, in characters of the SQL text, that err is about, or 0.
func GetErrorPosition(err error) int {
	if located, ok := errors.AsType[*locatedError](err); ok {
		return utf8.RuneCountInString(located.location.Source[:located.location.Start]) + 1
	}
	return 0
}

// Abbreviate shortens text for an error message.
func Abbreviate(text string) string {
	const maxRunes = 80
	runeCount := 0
	for offset := range text {
		if runeCount++; runeCount > maxRunes {
			return text[:offset] + "..."
		}
	}
	return text
}
