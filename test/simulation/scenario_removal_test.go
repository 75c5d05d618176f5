package simulation

import (
	"context"
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog/service"
)

// changeExtentFiles calls change for each file of the copies on m, whose process keeps running.
func (m *machine) changeExtentFiles(change func(name string)) {
	directory := path.Join(dataDirectory, "extents")
	names, err := m.copyDisk().fs.List(directory)
	require.NoError(m.cluster.t, err)
	for _, name := range names {
		change(path.Join(directory, name))
	}
}

// unnoticedLosses destroy the copies on a worker without its reporting that. They get a copy of its disk from before the first batch.
var unnoticedLosses = map[string]func(m *machine, emptyBackup disk){
	"wiped":       func(m *machine, _ disk) { m.wipeDisk() },
	"rolled back": func(m *machine, emptyBackup disk) { m.rollBackDisk(emptyBackup) },
	"damaged": func(m *machine, _ disk) {
		m.changeExtentFiles(func(name string) {
			m.update(func() {
				for offset := 0; offset < m.disk.fs.GetFileSize(name); offset += 16 {
					m.disk.fs.DamageFileAt(m.random, name, vfstest.DamageBitFlip, offset)
				}
			})
		})
	},
}

// runWithUnnoticedLoss runs script for each kind of loss and each survivor among three workers that hold three copies of every extent.
// script calls loseOtherCopies. The survivor's copies must then restore all acknowledged batches.
func runWithUnnoticedLoss(t *testing.T, script func(c *cluster, survivor *machine, loseOtherCopies func())) {
	for name, loseCopies := range unnoticedLosses {
		for survivorIndex := range 3 {
			t.Run(fmt.Sprint(name, "/", survivorIndex), func(t *testing.T) {
				runCluster(t, *firstSeed, 1, 3, func(c *cluster) {
					survivor := c.workers[survivorIndex]
					victims := listOthers(c.workers, survivor)
					emptyBackups := []disk{victims[0].copyDisk(), victims[1].copyDisk()}
					c.setReplicaCounts(3)
					for _, m := range c.workers {
						c.writeBatches(2, m)
					}
					c.waitUntil(checkReplication, "the extents have three copies", c.auditCopies)
					time.Sleep(5 * time.Second) // No compaction may read the files.
					script(c, survivor, func() {
						loseCopies(victims[0], emptyBackups[0])
						loseCopies(victims[1], emptyBackups[1])
					})
					time.Sleep(10 * time.Second)
					c.healAndVerify()
				})
			})
		}
	}
}

func TestScenarioLowerCountKeepsTheOnlyGoodCopy(t *testing.T) {
	runWithUnnoticedLoss(t, func(c *cluster, _ *machine, loseOtherCopies func()) {
		loseOtherCopies()
		c.setReplicaCounts(2)
	})
}

func TestScenarioDrainKeepsTheOnlyGoodCopy(t *testing.T) {
	runWithUnnoticedLoss(t, func(c *cluster, survivor *machine, loseOtherCopies func()) {
		loseOtherCopies()
		require.NoError(c.t, c.callLeader(func(ctx context.Context, leader *service.Service) error {
			return leader.SetDraining(ctx, survivor.name, true)
		}))
		c.setReplicaCounts(2)
	})
}

// The survivor's disk is rolled back to before the removal of its copies, so the catalog learns of them only by its offer.
func TestScenarioOfferedCopyIsKeptIfItIsTheOnlyGoodOne(t *testing.T) {
	runWithUnnoticedLoss(t, func(c *cluster, survivor *machine, loseOtherCopies func()) {
		backup := survivor.copyDisk()
		setDraining := func(isDraining bool) {
			require.NoError(c.t, c.callLeader(func(ctx context.Context, leader *service.Service) error {
				return leader.SetDraining(ctx, survivor.name, isDraining)
			}))
		}
		setDraining(true)
		c.setReplicaCounts(2)
		c.waitUntil(checkReplication, "the drain ends", c.auditMoves)
		time.Sleep(5 * time.Second)
		survivor.rollBackDisk(backup)
		setDraining(false)
		loseOtherCopies()
		survivor.start()
	})
}

// The verification is out of date by the time that the survivor learns of the removal of its copies.
func TestScenarioReconnectedWorkerKeepsTheOnlyGoodCopy(t *testing.T) {
	runWithUnnoticedLoss(t, func(c *cluster, survivor *machine, loseOtherCopies func()) {
		require.NoError(c.t, c.callLeader(func(ctx context.Context, leader *service.Service) error {
			return leader.SetDraining(ctx, survivor.name, true)
		}))
		c.isolate(survivor)
		c.setReplicaCounts(2) // The catalog decides on the removal before the survivor is down.
		c.waitUntil(checkReplication, "the survivor's copies are removed", c.auditMoves)
		time.Sleep(time.Minute)
		loseOtherCopies()
		c.network.Heal()
	})
}

// The catalog accepts the removal of a worker that is down without a verification, so its process must delete nothing when it reconnects.
func TestScenarioRemovedWorkerKeepsTheOnlyGoodCopy(t *testing.T) {
	runWithUnnoticedLoss(t, func(c *cluster, survivor *machine, loseOtherCopies func()) {
		c.isolate(survivor)
		time.Sleep(10 * time.Second) // The survivor is then down.
		loseOtherCopies()
		c.setReplicaCounts(2)
		require.NoError(c.t, c.callLeader(func(ctx context.Context, leader *service.Service) error {
			return leader.RemoveWorker(ctx, survivor.name)
		}))
		c.network.Heal()
		time.Sleep(10 * time.Second)
		survivor.crash() // Only a new process returns a removed worker to the cluster.
	})
}
