package store_test

import (
	"context"
	"math/rand/v2"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

// blockReads makes each read of a file with the given extension wait until the context of t ends.
func blockReads(t *testing.T, fs *vfstest.Memory, extension string) (blockedCount *atomic.Int64) {
	blockedCount = new(atomic.Int64)
	fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
		if operation == vfstest.OperationRead && path.Ext(name) == extension {
			blockedCount.Add(1)
			<-t.Context().Done()
		}
		return nil
	})
	return blockedCount
}

func TestBacklogOfManyExtentsStaysWithinTheMemory(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		const extentCount, batchesPerExtent, batchRows = 16, 8, 4000
		s := openLoadedStore(t, vfstest.NewMemory())
		blockReads(t, s.fs, ".log") // No build finishes, as when the writers outrun the cores.
		rows := batch.New(&schema.Table{Columns: storetest.Columns})
		for ; rows.RowCount < batchRows; rows.RowCount++ {
			rows.Vectors[0].AppendNumber(random.Int64N(1 << 50))
			rows.Vectors[1].AppendNumber(random.Int64())
		}
		encoded := batch.Encode(rows)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		for index := range extentCount * batchesPerExtent {
			group := &store.Group{Extent: snapshot.ExtentID(1 + index%extentCount), Start: snapshot.Sequence(index / extentCount), Batches: [][]byte{encoded}}
			err := s.Append(ctx, group)
			if ctx.Err() != nil || errcode.Get(err) == errcode.Overloaded {
				break
			}
			require.NoError(t, err)
			s.Commit(group.Extent, group.Start+1)
		}
		require.LessOrEqual(t, s.GetStats().BacklogBytes, int64(loadBudgetBytes))
	})
}
