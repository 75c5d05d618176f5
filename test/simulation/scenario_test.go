package simulation

import (
	"flag"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

var scenarioSeedCount = flag.Uint64("scenario-count", 1, "the number of seeds, and so of message orders, for each scenario")

// runScenario runs script on a cluster that has data on every worker, then heals it and checks the history.
func runScenario(t *testing.T, coordinatorCount int, script func(*cluster)) {
	runScenarioOnWorkers(t, coordinatorCount, 4, script)
}

func runScenarioOnWorkers(t *testing.T, coordinatorCount, workerCount int, script func(*cluster)) {
	for offset := range *scenarioSeedCount {
		runCluster(t, *firstSeed+offset, coordinatorCount, workerCount, func(c *cluster) {
			for _, m := range c.workers {
				c.writeBatches(2, m)
			}
			c.runEveryQuery()
			script(c)
			c.healAndVerify()
		})
	}
}

func (c *cluster) runEveryQuery() {
	for _, sent := range queries {
		c.waitForAnswer(sent, 0)
	}
}

// requireNoAnswer checks that queries through each of machines fail, after time for an election.
func (c *cluster) requireNoAnswer(machines ...*machine) {
	time.Sleep(5 * time.Second)
	for _, m := range machines {
		for _, sent := range queries {
			if _, err := c.sendQuery(c.ctx, sent, 0, queryRequest{NoCache: true}, m); err == nil {
				c.reportViolation(checkRefusal, "%s answered %s", m.name, sent.sql)
			}
		}
	}
}

// findReplicas returns the workers with a copy of the extent of an acknowledged batch.
func (c *cluster) findReplicas(batch *sentBatch) (replicas []*machine) {
	id, err := catalog.ParseBatchID(batch.id)
	require.NoError(c.t, err)
	placed, err := c.fetchPlacement()
	require.NoError(c.t, err)
	for _, extent := range placed.extents {
		if extent.ID == id.Extent {
			replicas = c.listReplicas(placed, extent)
		}
	}
	require.Len(c.t, replicas, 2)
	return replicas
}

// findPartner returns the other replica of the extent that writer has open.
func (c *cluster) findPartner(writer *machine) *machine {
	return listOthers(c.findReplicas(c.writeBatches(1, writer)), writer)[0]
}

// interceptMessages applies verdict to the matching messages until the returned function is
// called. That function fails the test if none matched, because the scenario then tested nothing.
func (c *cluster) interceptMessages(verdict simnet.Verdict, matches func(simnet.Message) bool) (stop func()) {
	var matchCount atomic.Int64
	c.setFilter(func(message simnet.Message) simnet.Verdict {
		if !matches(message) {
			return simnet.Verdict{}
		}
		matchCount.Add(1)
		return verdict
	})
	return func() {
		c.filter.Store(nil)
		require.Positive(c.t, matchCount.Load(), "no message was intercepted")
	}
}

func isCommitFrom(writer *machine) func(simnet.Message) bool {
	return func(message simnet.Message) bool {
		return message.Method == catalog.CommitProcedure.Method && message.From == writer.name
	}
}

func isQueryMethod(method rpc.Method) bool { return method >= 96 && method <= 127 }

// sendConcurrently makes one attempt for each batch at once, through the workers in turn, and returns the errors.
func (c *cluster) sendConcurrently(batches []*sentBatch, through ...*machine) []error {
	errs := make([]error, len(batches))
	var attempts sync.WaitGroup
	for index, batch := range batches {
		attempts.Go(func() { errs[index] = c.sendBatch(c.ctx, batch, through[index%len(through)]) })
	}
	attempts.Wait()
	return slices.DeleteFunc(errs, func(err error) bool { return err == nil })
}

// sendInBackground starts one attempt, and returns a function that waits for its result.
func (c *cluster) sendInBackground(batch *sentBatch, through *machine) (wait func() error) {
	result := make(chan error, 1)
	c.tasks.Go(func() { result <- c.sendBatch(c.ctx, batch, through) })
	return func() error { return <-result }
}
