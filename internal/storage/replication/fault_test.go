package replication

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
	"github.com/shardstat/shardstat/test/simcluster"
)

var seedCount = flag.Uint64("seeds", 6, "number of random fault schedules")

func failSync(operation vfstest.Operation, _ string) error {
	if operation == vfstest.OperationSync {
		return syscall.EIO
	}
	return nil
}

// The clock is the bubble's, so the bound checks the protocol's timeouts and not the machine.
func TestWritesResumeWithinThreeSecondsOfAnyOneFailure(t *testing.T) {
	for name, injectFailure := range map[string]func(c *cluster, secondary int){
		"crashed replica":   func(c *cluster, secondary int) { c.CrashWorker(secondary) },
		"restarted replica": func(c *cluster, secondary int) { c.CrashWorker(secondary); c.StartWorker(secondary) },
		"paused replica":    func(c *cluster, secondary int) { c.Network.Pause(simcluster.FormatWorkerName(secondary)) },
		"lost requests":     func(c *cluster, secondary int) { c.Network.Block("w0", simcluster.FormatWorkerName(secondary)) },
		"lost replies":      func(c *cluster, secondary int) { c.Network.Block(simcluster.FormatWorkerName(secondary), "w0") },
		"full disk":         func(c *cluster, secondary int) { c.Disks[secondary].SetCapacity(1) },
		"failed fsync":      func(c *cluster, secondary int) { c.Disks[secondary].SetFaultHook(failSync) },
		"hung disk": func(c *cluster, secondary int) {
			c.Disks[secondary].SetFaultHook(func(vfstest.Operation, string) error { time.Sleep(10 * time.Second); return nil })
		},
		"paused leader":  func(c *cluster, _ int) { c.Network.Pause(c.Coordinators[0].GetConsensusStatus().Leader.Name) },
		"crashed leader": func(c *cluster, _ int) { c.Network.Crash(c.Coordinators[0].GetConsensusStatus().Leader.Name) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 4, DefaultLimits, func(t *testing.T, c *cluster) {
				c.appendLabels(0, 0, 5)
				injectFailure(c, c.findSecondary())
				failureTime := time.Now()
				c.appendLabels(0, 5, 10)
				t.Logf("resumed after %s", time.Since(failureTime))
				require.Less(t, time.Since(failureTime), 3*time.Second)
			})
		})
	}
}

func TestSlowTransferCausesNoFailover(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.Method != appendProcedure.Method {
				return simnet.Verdict{}
			}
			return simnet.Verdict{Delay: time.Duration(len(message.Payload)) * time.Microsecond}
		})
		first := c.appendLabels(0, 0, 1)
		// Three million incompressible bytes take 3 s on this link.
		request := c.newRequest(1)
		for ; request.Batch.RowCount < 375_000; request.Batch.RowCount++ {
			request.Batch.Vectors[0].AppendNumber(0)
			request.Batch.Vectors[1].AppendNumber(int64(c.Random.Uint64()))
		}
		c.Disks[0].SetFaultHook(refuseReads)
		c.Disks[c.findSecondary()].SetFaultHook(refuseReads)
		result, err := c.Workers[0].Append(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, first.Batch.Extent, result.Batch.Extent)
	})
}

// refuseReads keeps a large batch from being indexed, which is slow under the race detector.
func refuseReads(operation vfstest.Operation, _ string) error {
	if operation == vfstest.OperationRead {
		return syscall.EMFILE
	}
	return nil
}

func TestWriterWithAFailedDiskRefusesThenWritesElsewhere(t *testing.T) {
	for _, workerCount := range []int{2, 3} {
		runCluster(t, 1, workerCount, DefaultLimits, func(t *testing.T, c *cluster) {
			c.appendLabels(0, 0, 5)
			c.Disks[0].SetFaultHook(failSync)
			_, err := c.appendLabel(0, 5)
			require.Equal(t, errcode.DiskUnavailable, errcode.Get(err))
			c.requireTwoCopies(5)
			if workerCount == 2 {
				time.Sleep(3 * time.Second)
				_, err = c.appendLabel(0, 5)
				require.Equal(t, errcode.DiskUnavailable, errcode.Get(err), "one healthy disk is not enough")
				c.Disks[0].SetFaultHook(nil)
				time.Sleep(time.Minute)
			}
			c.appendLabels(0, 5, 10)
			c.requireTwoCopies(10)
		})
	}
}

func TestCommitWithAnUnknownResultIsStoredOnce(t *testing.T) {
	for _, isReplyLost := range []bool{false, true} {
		runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
			c.appendLabels(0, 0, 3)
			c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
				return simnet.Verdict{Drop: message.Method == catalog.CommitProcedure.Method && message.IsReply == isReplyLost}
			})
			_, err := c.appendLabel(0, 3)
			require.Equal(t, errcode.CatalogUnavailable, errcode.Get(err))
			c.Network.SetFilter(nil)
			c.appendLabels(0, 4, 6)
			result, err := c.appendLabel(1, 3)
			require.NoError(t, err)
			require.Equal(t, isReplyLost, result.Duplicate)
			c.requireTwoCopies(6)
		})
	}
}

func TestRepairRestoresTwoCopiesWithoutAQuery(t *testing.T) {
	for name, getNextDisk := range map[string]func(c *cluster, current, backup *vfstest.Memory) *vfstest.Memory{
		"destroyed":   func(*cluster, *vfstest.Memory, *vfstest.Memory) *vfstest.Memory { return nil },
		"wiped":       func(*cluster, *vfstest.Memory, *vfstest.Memory) *vfstest.Memory { return vfstest.NewMemory() },
		"rolled back": func(_ *cluster, _, backup *vfstest.Memory) *vfstest.Memory { return backup },
		"corrupted": func(c *cluster, current, _ *vfstest.Memory) *vfstest.Memory {
			current.Corrupt(c.Random)
			return current
		},
	} {
		for victim := range 2 {
			t.Run(fmt.Sprintf("%s/%d", name, victim), func(t *testing.T) {
				runCluster(t, uint64(victim), 4, DefaultLimits, func(_ *testing.T, c *cluster) {
					c.appendLabels(victim, 0, 30)
					backup := c.Disks[victim].Clone()
					c.appendLabels(victim, 30, 60)
					c.appendLabels((victim+1)%4, 60, 90)
					c.CrashWorker(victim)
					if disk := getNextDisk(c, c.Disks[victim], backup); disk != nil {
						c.Disks[victim] = disk
						c.StartWorker(victim)
					}
					c.waitUntilRepaired()
					c.requireTwoCopies(90)
				})
			})
		}
	}
}

func TestFilesDeletedUnderARunningWorkerAreFetchedAgain(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 30)
		time.Sleep(5 * time.Second)
		names, err := c.Disks[0].List("data/extents")
		require.NoError(t, err)
		for _, name := range names {
			require.NoError(t, c.Disks[0].Remove("data/extents/"+name))
		}
		require.NoError(t, c.Disks[0].SyncDirectory("data/extents"))
		c.waitUntilRepaired()
		names, err = c.Disks[0].List("data/extents")
		require.NoError(t, err)
		require.NotEmpty(t, names)
		c.requireTwoCopies(30)
	})
}

func TestWritesResumeWhenADropFreesFullDisks(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		for _, disk := range c.Disks {
			disk.SetCapacity(24 << 10)
		}
		keptTable := c.table
		dropped, err := c.Coordinators[0].CreateTable(t.Context(), "dropped", storetest.Columns, keptTable.Layout, false)
		require.NoError(t, err)
		c.table = dropped.Schema
		for label, refusalCount := 0, 0; refusalCount < 30; label++ {
			if _, err := c.appendLabel(label%3, label); err != nil {
				refusalCount++
				time.Sleep(3 * time.Second)
			}
		}
		status, err := c.Coordinators[0].GetStatus(t.Context())
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(status.Workers, func(worker catalog.WorkerStatus) bool { return worker.IsDiskFull }))

		require.NoError(t, c.Coordinators[0].DropTable(t.Context(), "dropped", false))
		time.Sleep(30 * time.Second)
		c.table = keptTable
		c.appendLabels(0, 0, 10)
		c.requireTwoCopies(10)
	})
}

func TestSurplusCopyIsDeletedWhenAWorkerReturns(t *testing.T) {
	runCluster(t, 1, 3, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 20)
		c.CrashWorker(0)
		c.waitUntilRepaired()
		require.NotZero(t, c.countCopyBytes(2))
		c.StartWorker(0)
		c.waitUntilRepaired()
		require.Zero(t, c.countCopyBytes(2))
		c.requireTwoCopies(20)
	})
}

// Clients retry each batch through random workers until it is acknowledged, while
// workers lose power and messages are lost, delayed and duplicated. At most one
// disk is lost at a time, because two copies tolerate no more.
func TestRandomFaultsKeepEveryBatchOnceOnTwoWorkers(t *testing.T) {
	runRandomFaults(t, *seedCount, func(*cluster) {})
}

func TestRandomFaultsKeepEveryPrebuiltBatchOnceOnTwoWorkers(t *testing.T) {
	runRandomFaults(t, (*seedCount+1)/2, (*cluster).enablePrebuilding)
}

func runRandomFaults(t *testing.T, seedCount uint64, prepare func(*cluster)) {
	for seed := range shorttest.ReduceCount(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, seed, 4, DefaultLimits, func(_ *testing.T, c *cluster) {
				prepare(c)
				c.Network.SetFaults(simnet.Faults{
					MinDelay: time.Millisecond, MaxDelay: 20 * time.Millisecond,
					LossRate: 0.01, DuplicateRate: 0.05, StallRate: 0.005, StallDelay: 3 * time.Second,
				})
				load := startLoad(c)
				for range 8 {
					injectRandomFault(c)
					load.workers.Store(new(slices.Clone(c.Workers)))
				}
				c.Network.SetFaults(simnet.Faults{})
				labelCount := load.stop()
				c.waitUntilRepaired()
				c.requireTwoCopies(labelCount)
			})
		})
	}
}

func injectRandomFault(c *cluster) {
	victim := c.Random.IntN(len(c.Workers))
	name, duration := simcluster.FormatWorkerName(victim), time.Duration(c.Random.Int64N(int64(4*time.Second)))
	switch c.Random.IntN(6) {
	case 0:
		c.Network.Pause(name)
		time.Sleep(duration)
		c.Network.Resume(name)
	case 1:
		c.Network.Block(name, simcluster.FormatWorkerName(c.Random.IntN(len(c.Workers))))
		c.Network.Block(c.Members[c.Random.IntN(len(c.Members))].Name, name)
		time.Sleep(duration)
		c.Network.Heal()
	case 2:
		c.Disks[victim].SetFaultHook(failSync)
		time.Sleep(duration)
		c.Disks[victim].SetFaultHook(nil)
	case 3:
		backup := c.Disks[victim].Clone()
		time.Sleep(duration)
		c.CrashWorker(victim)
		c.Disks[victim] = []*vfstest.Memory{backup, vfstest.NewMemory()}[c.Random.IntN(2)]
		c.StartWorker(victim)
		c.waitUntilRepaired()
	default:
		time.Sleep(duration)
		c.CrashWorker(victim)
		c.StartWorker(victim)
	}
}

// load is a few clients that store consecutive labels.
type load struct {
	workers   atomic.Pointer[[]*Node]
	nextLabel atomic.Int64
	isStopped atomic.Bool
	clients   sync.WaitGroup
}

func startLoad(c *cluster) *load {
	l := &load{}
	l.workers.Store(new(slices.Clone(c.Workers)))
	for client := range 5 {
		l.clients.Go(func() {
			for worker := client; !l.isStopped.Load() && c.t.Context().Err() == nil; {
				request := c.newRequest(int(l.nextLabel.Add(1) - 1))
				for ; c.t.Context().Err() == nil; worker++ {
					time.Sleep(300 * time.Millisecond)
					workers := *l.workers.Load()
					ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
					_, err := workers[worker%len(workers)].Append(ctx, request)
					cancel()
					if err == nil {
						break
					}
				}
			}
		})
	}
	return l
}

// stop returns the number of labels, all acknowledged.
func (l *load) stop() int {
	l.isStopped.Store(true)
	l.clients.Wait()
	return int(l.nextLabel.Load())
}

// countCopyBytes returns the bytes on a worker's disk without its position file, which a worker without copies has too.
func (c *cluster) countCopyBytes(workerIndex int) int {
	disk := c.Disks[workerIndex]
	return disk.GetUsedBytes() - disk.GetFileSize("data/"+positionFileName)
}
