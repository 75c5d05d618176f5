package store_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestQueryDoesNotWaitForASlowConversion(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, _ *rand.Rand) {
		f := openFixture(t, newLegacyDisk(t))
		queryDone := make(chan struct{})
		f.fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
			if operation == vfstest.OperationWrite {
				<-queryDone
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		lease, err := f.Acquire(ctx, []snapshot.BatchRange{newRange(50, 55)})
		close(queryDone)
		if err == nil {
			lease.Release()
		}
		knownbug.ExpectFailure(t, context.DeadlineExceeded.Error(), err)
		f.requireBatches(50, 55)
	})
}
