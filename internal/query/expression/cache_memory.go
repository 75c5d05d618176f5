package expression

import (
	"errors"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
)

// unreservedCacheBytes of the caches of one Program need no reservation, so ordinary patterns never wait for memory.
const unreservedCacheBytes = 1 << 20

// cacheMemory covers the peak size of the caches of one Program.
type cacheMemory struct {
	byteCount int
	// allowance is nil until byteCount exceeds unreservedCacheBytes.
	allowance *memory.Allowance
}

// callCache accounts for the caches of one call. A nil *callCache grants everything.
type callCache struct {
	meter     *workMeter
	byteCount int
}

// resizeEntry sets entryBytes, which is the size of one of the caches of the call, to newBytes. After an error it is unchanged.
func (c *callCache) resizeEntry(entryBytes *int, newBytes int) error {
	if c == nil || newBytes == *entryBytes {
		return nil
	}
	caches, growthBytes := &c.meter.caches, newBytes-*entryBytes
	if excessBytes := caches.byteCount + growthBytes - unreservedCacheBytes; excessBytes > 0 {
		if caches.allowance == nil {
			caches.allowance = c.meter.newAllowance()
		}
		if err := caches.allowance.Cover(int64(excessBytes)); err != nil {
			return err
		}
	}
	caches.byteCount += growthBytes
	c.byteCount += growthBytes
	*entryBytes = newBytes
	return nil
}

// removeEntries records that the call has dropped all of its caches.
func (c *callCache) removeEntries() {
	c.meter.caches.byteCount -= c.byteCount
	c.byteCount = 0
}

// UseOnlySpareMemory makes an evaluation fail with memory.ErrNoSpareMemory if its caches or long text arguments do not fit into
// spare memory. It is for programs that run in parallel, each with its own caches. It must precede the first evaluation.
func (p *Program) UseOnlySpareMemory() { p.meter.isSpareOnly = true }

// Release returns the memory of the caches of p before the reservation of its context is released. It must be the last use of p, which may be nil.
func (p *Program) Release() {
	if p != nil && p.meter.caches.allowance != nil {
		p.meter.caches.allowance.Release()
	}
}

// ReleasePrograms calls Release for each of programs.
func ReleasePrograms(programs []*Program) {
	for _, program := range programs {
		program.Release()
	}
}

// IsMemoryError reports whether a reservation has refused an evaluation, which is no property of its row.
func IsMemoryError(err error) bool {
	_, isLimit := errors.AsType[*memory.LimitError](err)
	return isLimit || errcode.Get(err) == errcode.Overloaded
}

// sizeEstimator returns an upper bound on the memory of a text and its parsed form.
type sizeEstimator func(text string) (byteCount int)

func newLinearEstimator(bytesPerTextByte int) sizeEstimator {
	return func(text string) int { return bytesPerTextByte * len(text) }
}

var (
	// estimateNameBytes is for a parsed form that is no larger than its text.
	estimateNameBytes = newLinearEstimator(2)
	// estimateTimeFormatBytes allows for a formatToken and a timePrinter for each byte.
	estimateTimeFormatBytes = newLinearEstimator(160)
)

// estimateLikePatternBytes allows for the text, its literals, and the slice elements of each wildcard.
func estimateLikePatternBytes(pattern string) int {
	const bytesPerWildcard = 56
	return 2*len(pattern) + bytesPerWildcard*(strings.Count(pattern, "%")+strings.Count(pattern, "_"))
}

// memoize returns parse with a cache of its last result. Patterns, units and zones are usually constants, so they are parsed once
// per Program. It fails before it parses a text if site cannot reserve the result of estimateBytes.
func memoize[Result any](site callSite, estimateBytes sizeEstimator, parse func(string) (Result, error)) func(string) (Result, error) {
	var last struct {
		text      string
		result    Result
		err       error
		isValid   bool
		byteCount int
	}
	return func(text string) (Result, error) {
		if !last.isValid || text != last.text {
			if err := site.cache.resizeEntry(&last.byteCount, estimateBytes(text)); err != nil {
				return *new(Result), err
			}
			last.text, last.isValid = strings.Clone(text), true // The caller may reuse the bytes of text.
			last.result, last.err = parse(last.text)
		}
		return last.result, last.err
	}
}

// keepFirstResult returns parse for a text that is the same in each call. Unlike memoize, it does not
// compare the text for each row, which takes time proportional to its length. An error is not kept.
func keepFirstResult[Result any](parse func(string) (Result, error)) func(string) (Result, error) {
	var result Result
	isParsed := false
	return func(text string) (_ Result, err error) {
		if !isParsed {
			result, err = parse(text)
			isParsed = err == nil
		}
		return result, err
	}
}
