package expression

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

const (
	// stepsPerCheck is the work between two checks of the context.
	stepsPerCheck = 1 << 16
	// stepsPerCall is the work of a call apart from its texts. It allows for a logarithm of a numeric.
	stepsPerCall = 1 << 9
	// maxArgumentBytes bounds the texts that the unfinished calls of one evaluation hold.
	maxArgumentBytes = 16 * MaxTextBytes
)

var errArgumentsTooLarge = errcode.New(errcode.TooLarge, "an expression needs more than %d bytes of text arguments at once", maxArgumentBytes)

// workMeter ends the evaluation of a Program once its context is done, also within one call of a function.
// An implementation that it interrupts may return any result, because its caller returns err instead.
type workMeter struct {
	ctx       context.Context
	stepCount int
	err       error
	// argumentBytes is the size of the texts that unfinished calls hold.
	argumentBytes int
}

// addArgument counts at most MaxTextBytes, because a longer text is not one that the evaluation has allocated.
func (m *workMeter) addArgument(argument Datum) error {
	if m.argumentBytes += min(len(argument.Text), MaxTextBytes); m.argumentBytes > maxArgumentBytes {
		return errArgumentsTooLarge
	}
	return nil
}

// addSteps counts work, in units of about one byte of text. It reports whether the evaluation may continue.
func (m *workMeter) addSteps(stepCount int) bool {
	if m.stepCount += stepCount; m.stepCount >= stepsPerCheck {
		m.stepCount, m.err = 0, m.ctx.Err()
	}
	return m.err == nil
}
