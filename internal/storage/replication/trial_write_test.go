package replication

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/test/simcluster"
)

// zoneSealDelay exceeds the time within which the leader seals an extent whose copies share a zone.
const zoneSealDelay = 6 * time.Second

// writerFaults make a worker useless to the writer w0, while the leader still receives its heartbeats.
var writerFaults = map[string]func(c *cluster, worker int) (end func()){
	"hung disks": func(c *cluster, worker int) func() {
		return c.blockDisk(worker, func(operation vfstest.Operation, _ string) bool { return operation != vfstest.OperationRead })
	},
	"cut links": func(c *cluster, worker int) func() {
		c.Network.Partition([]string{"w0"}, []string{simcluster.FormatWorkerName(worker)})
		return c.Network.Heal
	},
}

// injectFaults applies injectFault to the workers in [start, end).
func (c *cluster) injectFaults(injectFault func(*cluster, int) func(), start, end int) (endAll func()) {
	var endFunctions []func()
	for worker := start; worker < end; worker++ {
		endFunctions = append(endFunctions, injectFault(c, worker))
	}
	return func() {
		for _, endFault := range endFunctions {
			endFault()
		}
	}
}

// requireNoStall appends the batches in [start, end) through w0, each after zoneSealDelay. None may wait for a timeout.
func (c *cluster) requireNoStall(start, end int) {
	c.t.Helper()
	for label := start; label < end; label++ {
		time.Sleep(zoneSealDelay)
		startTime := time.Now()
		c.appendLabels(0, label, label+1)
		require.Less(c.t, time.Since(startTime), lagTimeout, "batch %d", label)
	}
}

// getExtentOptions returns what w0 would tell the catalog of its failures.
func (c *cluster) getExtentOptions() (options catalog.ExtentOptions) {
	c.Workers[0].failures.fillOptions(&options)
	return options
}

func TestWriterFindsTheOnlyReachableWorkerOfAnotherZone(t *testing.T) {
	for name, injectFault := range writerFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 10, DefaultLimits, func(t *testing.T, c *cluster) {
				c.assignZones("aabbbbbbbb")
				defer c.injectFaults(injectFault, 2, 9)()
				c.appendLabels(0, 0, 1)
				require.Equal(t, 9, c.findSecondary())
			})
		})
	}
}

func TestFirstProbeSamplesFindTheOnlyHealthyWorkerOfALargeZone(t *testing.T) {
	const workerCount, maxRoundCount = 502, 3
	const healthyWorker = workerCount - 1
	runCluster(t, 1, workerCount, DefaultLimits, func(t *testing.T, c *cluster) {
		c.assignZones("aa" + strings.Repeat("b", workerCount-2))
		defer c.injectFaults(writerFaults["cut links"], 2, healthyWorker)()
		var roundCount atomic.Int32
		c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
			if message.Method == catalog.ListProbeTargetsProcedure.Method && !message.IsReply {
				roundCount.Add(1)
			}
			return simnet.Verdict{}
		})
		c.appendLabels(0, 0, 1)
		for !slices.Contains(c.getExtentOptions().Probes.Passed, healthyWorker) {
			require.LessOrEqual(t, roundCount.Load(), int32(maxRoundCount))
			require.Positive(t, roundCount.Load())
			time.Sleep(100 * time.Millisecond)
		}
		require.LessOrEqual(t, roundCount.Load(), int32(maxRoundCount))
		c.requireNoStall(1, 2) // The later rounds, which have one sample again, keep that worker.
		require.Equal(t, healthyWorker, c.findSecondary())
	})
}

func TestWriterWaitsForItsProbesBeforeItGivesUpAZone(t *testing.T) {
	runCluster(t, 1, 7, DefaultLimits, func(t *testing.T, c *cluster) {
		c.assignZones("aabbbbb")
		// The appends to the crashed workers fail at once, while the hung disk delays the round.
		for worker := 2; worker < 5; worker++ {
			c.CrashWorker(worker)
		}
		defer writerFaults["hung disks"](c, 5)()
		c.appendLabels(0, 0, 1)
		require.Equal(t, 6, c.findSecondary())
	})
}

func TestWriterReturnsToARecoveredZoneWithoutAStall(t *testing.T) {
	for name, injectFault := range writerFaults {
		for _, zones := range []string{"aab", "aabbbbbbbb", "aabbbbcccc", "aabcdefghi"} {
			t.Run(name+"/"+zones, func(t *testing.T) {
				runCluster(t, 1, len(zones), DefaultLimits, func(t *testing.T, c *cluster) {
					c.assignZones(zones)
					endFaults := c.injectFaults(injectFault, 2, len(zones))
					defer endFaults()
					c.appendLabels(0, 0, 1)
					c.requireNoStall(1, 3)
					require.Equal(t, 1, c.findSecondary())
					endFaults()
					c.requireNoStall(3, 4)
					require.GreaterOrEqual(t, c.findSecondary(), 2)
				})
			})
		}
	}
}

func TestWriterThatIsCutOffStallsOnlyOnce(t *testing.T) {
	runCluster(t, 1, 10, DefaultLimits, func(_ *testing.T, c *cluster) {
		c.assignZones("aabbbbbbbb")
		c.injectFaults(writerFaults["cut links"], 2, 10)
		c.appendLabels(0, 0, 1)
		c.requireNoStall(1, 15)
	})
}

func TestWriterStallsOnlyOnceForALinkThatDropsLargePackets(t *testing.T) {
	const mtuBytes = 9_000
	for _, zones := range []string{"aab", "aabb", "aabbbbbbbb", "aabbbbcccc", "aa" + strings.Repeat("b", 70)} {
		t.Run(zones, func(t *testing.T) {
			runCluster(t, 1, len(zones), DefaultLimits, func(t *testing.T, c *cluster) {
				c.assignZones(zones)
				c.Network.SetFilter(func(message simnet.Message) simnet.Verdict {
					isLarge := len(message.Payload) > mtuBytes || message.Method == appendProcedure.Method
					if isLarge && message.From == "w0" && message.To != "w1" && strings.HasPrefix(message.To, "w") {
						return simnet.Verdict{Delay: time.Hour}
					}
					return simnet.Verdict{}
				})
				c.appendLabels(0, 0, 1)
				c.requireNoStall(1, 16)
				c.Network.SetFilter(nil)
				c.requireNoStall(16, 18)
				require.GreaterOrEqual(t, c.findSecondary(), 2)
			})
		})
	}
}

func TestWriterLeavesItsOwnZoneOfHungDisks(t *testing.T) {
	runCluster(t, 1, 10, DefaultLimits, func(t *testing.T, c *cluster) {
		c.assignZones("aaaaaaaabb")
		defer c.injectFaults(writerFaults["hung disks"], 0, 8)()
		startTime := time.Now()
		c.appendLabels(0, 0, 1)
		require.Less(t, time.Since(startTime), 4*lagTimeout)
		c.requireNoStall(1, 4)
	})
}

// blockLogFiles is a fault that a trial write misses until the worker has an append.
func blockLogFiles(c *cluster, worker int) (end func()) {
	return c.blockDisk(worker, func(_ vfstest.Operation, name string) bool { return strings.HasSuffix(name, ".log") })
}

func blockExtentFiles(c *cluster, worker int) (end func()) {
	return c.blockDisk(worker, func(_ vfstest.Operation, name string) bool { return strings.Contains(name, "extents/") })
}

func TestWriterLeavesZonesWhoseAppendsHangAlthoughTheirProbesPass(t *testing.T) {
	for _, zones := range []string{"aabbbbbbbb", "aabbbbcccc", "aabbccddee"} {
		t.Run(zones, func(t *testing.T) {
			runCluster(t, 1, len(zones), DefaultLimits, func(t *testing.T, c *cluster) {
				c.assignZones(zones)
				defer c.injectFaults(blockLogFiles, 2, len(zones))()
				stallCount := 0
				for label, limit := 0, 8*lagTimeout; label < 16; label, limit = label+1, 4*lagTimeout {
					startTime := time.Now()
					c.appendLabels(0, label, label+1)
					require.Less(t, time.Since(startTime), limit, "batch %d", label)
					if time.Since(startTime) > lagTimeout {
						stallCount++
					}
					time.Sleep(zoneSealDelay)
				}
				require.Less(t, stallCount, 8)
			})
		})
	}
}

func TestWriterTriesEveryWorkerOfAZoneWhoseExtentFilesHang(t *testing.T) {
	runCluster(t, 1, 8, DefaultLimits, func(t *testing.T, c *cluster) {
		c.assignZones("aabbbbbb")
		defer c.injectFaults(blockExtentFiles, 2, 7)()
		for label := range 16 {
			time.Sleep(zoneSealDelay)
			c.appendLabels(0, label, label+1)
		}
		require.Equal(t, 7, c.findSecondary())
	})
}

func TestProbesEndOnceTheFailedWorkerIsDown(t *testing.T) {
	runCluster(t, 1, 4, DefaultLimits, func(t *testing.T, c *cluster) {
		var probeCount atomic.Int64
		c.Disks[3].SetFaultHook(func(operation vfstest.Operation, name string) error {
			if operation == vfstest.OperationCreate && strings.HasSuffix(name, diskProbeFileName) {
				probeCount.Add(1)
			}
			return nil
		})
		c.appendLabels(0, 0, 1)
		require.Zero(t, probeCount.Load())
		c.CrashWorker(c.findSecondary())
		c.appendLabels(0, 1, 2)
		time.Sleep(15 * time.Second)
		require.NotZero(t, probeCount.Swap(0))
		c.requireNoStall(2, 4)
		require.Zero(t, probeCount.Load())
	})
}

func TestStripesLeaveAFailedZoneAfterTheFirstStall(t *testing.T) {
	runCluster(t, 1, 12, DefaultLimits, func(t *testing.T, c *cluster) {
		c.assignZones("aaabbbbbbbbb")
		for worker := 1; worker < len(c.Workers); worker++ {
			c.appendLabels(worker, worker-1, worker)
		}
		_, err := c.Workers[0].Append(t.Context(), AppendRequest{Table: c.table, Batch: &batch.Batch{RowCount: 200_000}})
		require.NoError(t, err)
		c.appendLabels(0, 11, 30)
		require.Greater(t, len(c.listExtents()), 18, "w0 must be hot")
		defer c.injectFaults(writerFaults["hung disks"], 3, 12)()
		c.appendLabels(0, 30, 31)
		startTime := time.Now()
		c.appendLabels(0, 31, 45)
		require.Less(t, time.Since(startTime), lagTimeout)
	})
}

func TestIsolatedWriterDoesNotWaitForItsProbesInEachAttempt(t *testing.T) {
	runCluster(t, 1, 6, DefaultLimits, func(t *testing.T, c *cluster) {
		c.injectFaults(writerFaults["cut links"], 1, 6)
		_, err := c.appendLabel(0, 0)
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
		failures := &c.Workers[0].failures
		failures.recordFailure(catalog.Replica{Worker: 1, Peer: simcluster.NewPeer("w1")}, 0, errcode.Unreachable)
		startTime := time.Now()
		failures.waitForRound(t.Context())
		require.Less(t, time.Since(startTime), lagTimeout/2)
	})
}

func TestWriterPrefersARecoveredWorkerToThoseThatFailItsProbes(t *testing.T) {
	runCluster(t, 1, 7, DefaultLimits, func(t *testing.T, c *cluster) {
		c.appendLabels(0, 0, 1)
		recovered := c.findSecondary()
		endFault := blockExtentFiles(c, recovered)
		c.appendLabels(0, 1, 2)
		endFault()
		time.Sleep(3 * time.Second)
		defer c.injectFaults(writerFaults["hung disks"], 1, recovered)()
		defer c.injectFaults(writerFaults["hung disks"], recovered+1, 7)()
		startTime := time.Now()
		c.appendLabels(0, 2, 3)
		require.Less(t, time.Since(startTime), 4*lagTimeout)
	})
}

func TestWriterStallsOnlyOnceForDisksThatHangOnSomeFiles(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster, int) func(){"extent files": blockExtentFiles, "logs": blockLogFiles} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 6, DefaultLimits, func(t *testing.T, c *cluster) {
				c.assignZones("aabbbb")
				endFaults := c.injectFaults(injectFault, 2, 6)
				defer endFaults()
				c.appendLabels(0, 0, 1)
				c.requireNoStall(1, 16)
				endFaults()
				c.requireNoStall(16, 18)
				require.GreaterOrEqual(t, c.findSecondary(), 2)
			})
		})
	}
}

func TestWritesResumeWithinThreeSecondsOfTheLossOfAZone(t *testing.T) {
	for name, injectFault := range writerFaults {
		for _, zones := range []string{"aabbbbbbbb", "aabbbbcccc", "aa" + strings.Repeat("b", 70)} {
			t.Run(name+"/"+zones, func(t *testing.T) {
				runCluster(t, 1, len(zones), DefaultLimits, func(t *testing.T, c *cluster) {
					c.assignZones(zones)
					c.appendLabels(0, 0, 1)
					defer c.injectFaults(injectFault, 2, len(zones))()
					startTime := time.Now()
					c.appendLabels(0, 1, 5)
					require.Less(t, time.Since(startTime), 3*time.Second-lagTimeout)
				})
			})
		}
	}
}
