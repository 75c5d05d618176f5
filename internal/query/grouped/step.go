package grouped

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// A step that exceeds the memory has a number of rounds that grows with the records. A task that reads all its records for each
// of them takes quadratic time. So a request lists the other rounds of its step, and the task may answer all of them in one pass.

// divideStep returns rounds whose reports have up to maxBytes, or a single subrequest.
func divideStep(method string, shared Request, subrequests []subrequest, maxBytes float64) (rounds []*Round) {
	for len(subrequests) > 0 {
		round, count := &Round{Method: method, shared: shared}, 0
		for ; count < len(subrequests) && (count == 0 || round.TaskBytes+subrequests[count].taskBytes <= maxBytes); count++ {
			round.TaskBytes, round.MergedBytes = round.TaskBytes+subrequests[count].taskBytes, round.MergedBytes+subrequests[count].mergedBytes
		}
		round.subrequests, subrequests = subrequests[:count], subrequests[count:]
		rounds = append(rounds, round)
	}
	return rounds
}

// linkRounds gives each run of rounds whose subrequests together have up to maxBytes the list of those.
func linkRounds(rounds []*Round, maxBytes float64) {
	for len(rounds) > 1 {
		var listed [][]byte
		byteCount := 0
		for _, round := range rounds {
			encoded := encodeSubrequests(round.subrequests)
			if len(listed) > 0 && float64(byteCount+len(encoded)) > maxBytes {
				break
			}
			listed, byteCount = append(listed, encoded), byteCount+len(encoded)
		}
		for index := 0; index < len(listed) && len(listed) > 1; index++ {
			rounds[index].step, rounds[index].SubrequestBytes = Step{Rounds: listed, RoundIndex: index}, byteCount
		}
		rounds = rounds[len(listed):]
	}
}

// Step lists some rounds of a search for leaders whose requests differ only in their Subrequests and RoundIndex.
type Step struct {
	// Rounds has the Subrequests of each round. Those of the request itself are at RoundIndex.
	Rounds     [][]byte `cbor:"1,keyasint"`
	RoundIndex int      `cbor:"2,keyasint,omitempty"`
}

// EncodeStepKey returns bytes that are equal only for the requests of one Step.
func (r *Request) EncodeStepKey() []byte {
	shared := *r
	shared.Subrequests, shared.Step.RoundIndex, shared.WholeRecordCount = nil, 0, 0
	return wire.Marshal(&shared)
}

// ReportStep passes to consume what ReportParts returns for this round of o.Step and for each later one. It visits each part once.
// The calls of consume may be concurrent.
func (o *Operator) ReportStep(ctx context.Context, source Source, consume func(roundIndex int, report []byte) error) error {
	if uint(o.Step.RoundIndex) >= uint(len(o.Step.Rounds)) || !o.IsForLeaders() {
		return fmt.Errorf("request of kind %d for round %d of %d: %w", o.Kind, o.Step.RoundIndex, len(o.Step.Rounds), wire.ErrMalformed)
	}
	return source.ScanParts(false, func(_ int, part Part) error {
		buffers := acquireWorkspace()
		for index := o.Step.RoundIndex; index < len(o.Step.Rounds); index++ {
			subrequests, err := buffers.decodeSubrequests(o.Step.Rounds[index])
			if err != nil {
				return err
			}
			report, err := o.reportPart(ctx, part, subrequests, 0)
			if err != nil {
				return err
			}
			if err := consume(index, report); err != nil {
				return err
			}
		}
		buffers.release()
		return nil
	})
}
