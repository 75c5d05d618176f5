package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/server/worker"
)

// The query that meets the damage succeeds at its first attempt. A projection is then built
// again, and is no damage to its copy. The dictionary of slim segments is repaired.
func TestDamagedPartOfADayFileIsReplaced(t *testing.T) {
	runScenarioOnWorkers(t, 1, 2, func(c *cluster) {
		// A restart seals the extents.
		c.crash(c.workers...)
		for _, m := range c.workers {
			m.update(func() { m.memory = memory.NewBudget(256 << 20) })
		}
		c.start(c.workers...)
		c.waitUntilStarted(c.workers...)
		for _, suffix := range []string{dayPartSuffix, dictionarySuffix} {
			for index := range 2 * len(vfstest.AllDamage) {
				c.waitUntil(checkReplication, "every copy is rewritten", c.checkDayFiles)
				c.waitUntil(checkReplication, "the catalog has recorded the repair", c.checkFullyReplicated)
				victim, fault := c.damageQuery(vfstest.AllDamage[index%len(vfstest.AllDamage)], suffix)
				c.waitUntil(checkReplication, "the damaged part is replaced", func() error { return victim.checkReplaced(fault) })
				require.Equal(c.t, suffix == dictionarySuffix, victim.getNode().(*worker.Worker).GetStoreStats().DamageCount > 0)
			}
		}
	})
}

func (c *cluster) checkDayFiles() error {
	for _, m := range c.workers {
		stats := m.getNode().(*worker.Worker).GetStoreStats()
		if stats.DayFileCount < len(c.workers) || stats.SlimSegmentCount < stats.DayFileCount || stats.PendingCompactionCount > 0 {
			return fmt.Errorf("%s has %d day files, %d slim segments and %d pending copies; expected a rewritten copy for each of %d writers",
				m.name, stats.DayFileCount, stats.SlimSegmentCount, stats.PendingCompactionCount, len(c.workers))
		}
	}
	return nil
}
