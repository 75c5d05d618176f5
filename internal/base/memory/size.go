package memory

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes. It is a command-line flag value, for which zero selects the default.
type Size int64

// The range of a node's budget.
const (
	MinSize Size = 64 << 20
	maxSize Size = 1 << 50
)

// Set parses a budget such as "2GiB" or "500MB".
func (s *Size) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount < uint64(MinSize) || byteCount > uint64(maxSize) {
		return fmt.Errorf("memory %q is not a size from %s to %s, such as 2GiB", text, MinSize.Describe(), maxSize.Describe())
	}
	*s = Size(byteCount)
	return nil
}

// String is the inverse of Set. It is empty for zero.
func (s Size) String() string {
	switch {
	case s == 0:
		return ""
	case s%(1<<30) == 0:
		return fmt.Sprintf("%dGiB", s>>30)
	case s%(1<<20) == 0:
		return fmt.Sprintf("%dMiB", s>>20)
	}
	return strconv.FormatInt(int64(s), 10)
}

// Describe returns the rounded size, for a message.
func (s Size) Describe() string { return strings.ReplaceAll(humanize.IBytes(uint64(s)), " ", "") }

// Type names the flag's argument in help text.
func (Size) Type() string { return "size" }
