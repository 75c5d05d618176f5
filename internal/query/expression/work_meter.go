package expression

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	// stepsPerCheck is the work between two checks of the context.
	stepsPerCheck = 1 << 16
	// stepsPerCall is the work of a call apart from its texts. It allows for a logarithm of a numeric.
	stepsPerCall = 1 << 9
	// maxArgumentBytes bounds the texts that the unfinished calls of one evaluation hold.
	maxArgumentBytes = 16 * MaxTextBytes
	// maxCachedBytes bounds the patterns and sets that the calls of one Program keep between evaluations.
	maxCachedBytes = 8 * MaxTextBytes
)

var errArgumentsTooLarge = errcode.New(errcode.TooLarge, "an expression needs more than %d bytes of text arguments at once", maxArgumentBytes)

// workMeter ends the evaluation of a Program once its context is done, also within one call of a function.
// An implementation that it interrupts may return any result, because its caller returns err instead.
type workMeter struct {
	// variables has the current element of each loop of the Program, by name.
	variables map[value.Key]*Datum
	ctx       context.Context
	stepCount int
	err       error
	// argumentBytes is the size of the texts that unfinished calls hold.
	argumentBytes int
	// computedBytes omits those that are inputs or constants. argumentMemory, if set, covers its peak beyond MaxTextBytes during one evaluation.
	computedBytes  int
	argumentMemory *memory.Allowance
	// cachedBytes estimates the caches of all calls. lastAutomatonBytes is set by the running call, if that matches a regular expression.
	cachedBytes, lastAutomatonBytes int
	// caches has the parsed size of those caches, which can be a multiple of cachedBytes.
	caches cacheMemory
	// isSpareOnly is set by Program.UseOnlySpareMemory.
	isSpareOnly bool
	// lowercaseText is the buffer of lowerInScratch, which thousands of patterns can share.
	lowercaseText []byte
}

// addArgument counts at most MaxTextBytes, because a longer text is not one that the evaluation has allocated.
func (m *workMeter) addArgument(argument Datum, isComputed bool) error {
	byteCount := min(len(argument.Text), MaxTextBytes)
	if m.argumentBytes += byteCount; isComputed {
		m.computedBytes += byteCount
	}
	if m.argumentBytes > maxArgumentBytes {
		return errArgumentsTooLarge
	}
	return nil
}

func (m *workMeter) newAllowance() *memory.Allowance {
	if m.isSpareOnly {
		return memory.NewSpareAllowance(m.ctx)
	}
	return memory.NewAllowance(m.ctx)
}

// coverArguments requires that computedBytes exceeds MaxTextBytes.
func (m *workMeter) coverArguments() error {
	if m.argumentMemory == nil {
		m.argumentMemory = m.newAllowance()
	}
	return m.argumentMemory.Cover(int64(m.computedBytes - MaxTextBytes))
}

func (m *workMeter) releaseArguments() {
	if m.argumentMemory != nil {
		m.argumentMemory.Release()
		m.argumentMemory = nil
	}
}

// addSteps counts work, in units of about one byte of text. It reports whether the evaluation may continue.
func (m *workMeter) addSteps(stepCount int) bool {
	if m.stepCount += stepCount; m.stepCount >= stepsPerCheck {
		m.stepCount, m.err = 0, cpu.Yield(m.ctx)
	}
	return m.err == nil
}

// instantiateWithCacheLimit returns an implementation that drops its cache after each call while those of its Program
// are too large together. Apart from an automaton, a cache is proportional to the texts of the last call.
func instantiateWithCacheLimit(function definition, site callSite) implementation {
	site.cache = &callCache{meter: site.meter}
	implement, meter, ownBytes := function.instantiate(site), site.meter, 0
	if len(site.Operands) < 2 || !slices.ContainsFunc(site.Operands, func(operand *Node) bool { return !IsNumber(operand.Type) }) {
		return implement
	}
	return func(arguments []Datum) (Datum, error) {
		result, err := implement(arguments)
		meter.cachedBytes -= ownBytes
		ownBytes, meter.lastAutomatonBytes = meter.lastAutomatonBytes, 0
		for _, argument := range arguments {
			ownBytes += min(len(argument.Text), MaxTextBytes)
		}
		if meter.cachedBytes+ownBytes > maxCachedBytes {
			site.cache.removeEntries()
			implement, ownBytes = function.instantiate(site), 0
		}
		meter.cachedBytes += ownBytes
		return result, err
	}
}
