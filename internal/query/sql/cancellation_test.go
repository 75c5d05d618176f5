package sql

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestCancellationInterruptsALookupOfEqualRanges(t *testing.T) {
	const rowCount = 20_000
	var events []keyEvent
	for _, bound := range []keyEvent{{key: "0"}, {key: "1", isEnd: true}} {
		for bound.row = range int32(rowCount) {
			events = append(events, bound)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	builder := &lookupBuilder{
		binder: newBinder(ctx, Environment{}), keys: &lookupKeys{Lower: new(rangeBound), Upper: new(rangeBound)},
		rows: make([][]value.Value, rowCount), allowance: memory.NewAllowance(ctx),
	}
	builder.addSlots(events)
	require.ErrorIs(t, builder.Err, context.Canceled)
}
