package collective

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/memory"
)

func (p *parent) serveExchange(ctx context.Context, request *request, operator ExchangeOperator) (*reply, error) {
	switch request.role {
	case roleColumn:
		result, err := p.gatherAndReduce(ctx, p.planVerifiers(request.list, request.rows), operator.Finalize)
		// Each verifier covered every task, for its own piece.
		result.coverage = request.list.coverage.applyOperation(request.operation)
		return result, err
	case roleVerifier:
		return p.gatherAndReduce(ctx, p.planRelays(request), operator.Finalize)
	default:
		return p.serveRelay(ctx, request, operator)
	}
}

// relayResult is a row's merged result, kept until every verifier has had its piece.
type relayResult struct {
	coverage    coverage
	pieces      [][]byte
	servedCount atomic.Int32
	// missing, if set, is the outcome for the verifiers that are already waiting, with the evidence in failureStats.
	// Each would otherwise gather the row again in turn, and wait for the same silent workers.
	missing      *MissingError
	failureStats Stats
}

func (p *parent) serveRelay(ctx context.Context, request *request, operator ExchangeOperator) (*reply, error) {
	result := new(reply)
	if request.index >= request.pieceCount {
		return result, fmt.Errorf("relay request for piece %d of %d", request.index, request.pieceCount)
	}
	key := request.formatResultKey()
	row, unpin, err := loadSharedValue(ctx, &p.session.relayResults, key, request.isLocal, func(ctx context.Context) (*relayResult, func(), error) {
		gathered, err := p.gather(ctx, p.planLeaves(request.list.tasks))
		result.stats = gathered.stats
		row := &relayResult{coverage: gathered.coverage}
		if row.missing, _ = errors.AsType[*MissingError](err); row.missing != nil {
			row.failureStats = Stats{SilentWorkers: gathered.stats.SilentWorkers, HasTimedOut: gathered.stats.HasTimedOut}
			p.session.relayResults.discard(key)
			return row, nil, nil
		}
		if err == nil {
			err = p.runMerge(ctx, gathered.partials, func() (err error) {
				row.pieces, err = operator.Split(gathered.partials, request.pieceCount)
				return err
			})
		}
		if err != nil {
			return nil, nil, err
		}
		return row, memory.GetReservation(ctx).Split(countBytes(row.pieces)).Release, nil
	})
	defer unpin()
	if err != nil {
		return result, err
	}
	if row.missing != nil {
		result.stats.Add(row.failureStats)
		return result, row.missing
	}
	if int(row.servedCount.Add(1)) == request.pieceCount {
		p.session.relayResults.discard(key)
	}
	result.coverage, result.partial = row.coverage, row.pieces[request.index]
	return result, nil
}
