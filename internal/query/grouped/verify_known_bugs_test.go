package grouped

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// longKeyPart has the same key for every code.
type longKeyPart struct {
	Part
	key aggregate.GroupKey
}

func (p longKeyPart) ScanKeys(codes []uint32, visit func(index int, key aggregate.GroupKey)) {
	for index := range codes {
		visit(index, p.key)
	}
}

func TestLongKeysThatPassAHavingAreReserved(t *testing.T) {
	const candidateCount, keyBytes, budgetBytes = 1000, 4000, 4 << 20
	ctx := memory.WithReservation(t.Context(), memory.NewBudget(budgetBytes).NewReservation(memory.Query, "the query"))
	scan := &verifyScan{
		partScan: &partScan{ctx: ctx, part: longKeyPart{key: make(aggregate.GroupKey, keyBytes)}},
		codes:    make([]uint32, candidateCount), totals: make([]keyed.KeyTotal, candidateCount),
	}
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&before)
	scan.writeSections()
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(scan)
	var err error
	if liveBytes := int64(after.HeapAlloc) - int64(before.HeapAlloc); liveBytes > budgetBytes {
		err = fmt.Errorf("the candidates' keys exceed the worker's memory: %d reachable bytes of %d", liveBytes, budgetBytes)
	}
	knownbug.ExpectFailure(t, "exceed the worker's memory", err)
}
