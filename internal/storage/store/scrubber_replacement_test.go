package store_test

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/store"
)

func TestReadErrorFromBeforeARepairDoesNotMarkTheRepairedCopy(t *testing.T) {
	for _, suffix := range []string{".dictionary", ".segment"} {
		// A listing reads a suspected file for its summary, and then verifies it twice.
		for failedReadCount := int64(1); failedReadCount <= 3; failedReadCount++ {
			t.Run(fmt.Sprint(suffix, failedReadCount), func(t *testing.T) {
				clocktest.RunInBubble(t, func(t *testing.T) {
					source, f := newDayFixture(t), newDayFixture(t)
					failingName, repairDone := f.listPaths(suffix)[0], make(chan struct{})
					var readCount atomic.Int64
					f.fs.SetFaultHook(func(operation vfstest.Operation, name string) error {
						if operation != vfstest.OperationRead || name != failingName {
							return nil
						}
						readNumber := readCount.Add(1)
						if readNumber > failedReadCount {
							return nil
						}
						if readNumber == failedReadCount {
							<-repairDone
						}
						return syscall.EIO
					})
					go func() {
						_, err := f.ListFiles(t.Context(), &store.FileListRequest{Identity: dayBatches.GetIdentity()})
						assert.NoError(t, err)
					}()
					synctest.Wait()
					require.Equal(t, failedReadCount, readCount.Load())
					require.NoError(t, f.repairFrom(source))
					close(repairDone)
					synctest.Wait()
					require.Empty(t, f.damaged)
					f.requireRowsAfterSeal()
				})
			})
		}
	}
}
