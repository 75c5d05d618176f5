package reference

import (
	"context"
	"fmt"
)

// A unit is a range of consecutive spans of a plan. A checker claims the next unit when it is about to run out of
// spans, so all checkers end together, whatever their speeds. Units ascend in time, as the running totals need.
const (
	// maxUnitSpanCount spans take a few CPU seconds, which hides the round trip of a claim.
	maxUnitSpanCount = 32
	// minUnitsPerChecker keeps the last unit a small part of a short pass.
	minUnitsPerChecker = 64
)

// claimFunc returns the index of a unit that no other call of the pass receives. The indexes count up from 0.
type claimFunc func(ctx context.Context) (unitIndex int, _ error)

func (p *plan) getUnitSpanCount(checkerCount int) int {
	return max(1, min(maxUnitSpanCount, len(p.spans)/(checkerCount*minUnitsPerChecker)))
}

// claimSpans sends the indexes of the spans of each claimed unit to queue, until no unit is left.
func (p *plan) claimSpans(ctx context.Context, unitSpanCount int, claim claimFunc, queue chan<- int) error {
	for {
		unitIndex, err := claim(ctx)
		if err != nil || unitIndex*unitSpanCount >= len(p.spans) {
			return err
		}
		for index := unitIndex * unitSpanCount; index < min((unitIndex+1)*unitSpanCount, len(p.spans)); index++ {
			select {
			case queue <- index:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

// coverage identifies the spans that a checker has processed. It lets the client detect a lost or repeated unit.
type coverage struct {
	// SpanCount and Checksum describe the processed spans, and PlanChecksum all spans of the plan.
	SpanCount              int
	Checksum, PlanChecksum uint64
}

// computeChecksum returns a hash of the rows of s. The checksum of several spans is the sum of theirs.
func (s *span) computeChecksum() uint64 {
	return hashCode(int64(hashCode(int64(s.shard)<<40|int64(s.startRow))) + int64(s.endRow))
}

// checkCoverage fails unless the checkers together have processed each span once.
func checkCoverage(parts []coverage) error {
	var checksum uint64
	for _, part := range parts {
		checksum += part.Checksum
	}
	for index, part := range parts {
		if part.PlanChecksum != checksum {
			return fmt.Errorf("the processed spans have the checksum %x, but the plan of checker %d has %x", checksum, index, part.PlanChecksum)
		}
	}
	return nil
}
