package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/server/worker"
)

// A damaged summary is no damage to its copy: the query succeeds at its first attempt, and the summary is built again.
func TestDamagedSummaryIsRebuilt(t *testing.T) {
	runScenarioOnWorkers(t, 1, 2, func(c *cluster) {
		// A restart seals the extents.
		c.crash(c.workers...)
		for _, m := range c.workers {
			m.update(func() { m.memory = memory.NewBudget(256 << 20) })
		}
		c.start(c.workers...)
		c.waitUntilStarted(c.workers...)
		for index := range 2 * len(vfstest.AllDamage) {
			c.waitUntil(checkReplication, "every copy has a summary", c.checkSummaries)
			victim, fault := c.damageQuery(vfstest.AllDamage[index%len(vfstest.AllDamage)], summarySuffix)
			c.waitUntil(checkReplication, "the damaged summary is replaced", func() error { return victim.checkReplaced(fault) })
			require.Zero(c.t, victim.getNode().(*worker.Worker).GetStoreStats().DamageCount)
		}
	})
}

func (c *cluster) checkSummaries() error {
	for _, m := range c.workers {
		if stats := m.getNode().(*worker.Worker).GetStoreStats(); stats.SummaryCount < len(c.workers) {
			return fmt.Errorf("%s has %d summaries, expected one for the extent of each of %d writers", m.name, stats.SummaryCount, len(c.workers))
		}
	}
	return nil
}
