package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// One replica is down. The other has an empty or an old disk, and is the only one to ask.
func TestScenarioStaleReplicaYieldsErrorNotPartialAnswer(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		runScenario(t, 3, func(c *cluster) {
			writer := c.workers[0]
			partner := c.findPartner(writer)
			backup := writer.copyDisk()
			c.writeBatches(2, writer)
			partner.crash()
			if writer.rollBackDisk(backup); isWiped {
				writer.wipeDisk()
			}
			writer.start()
			c.requireNoAnswer(c.coordinators[0])
		})
	}
}

func TestScenarioOtherReplicaAnswersForWipedWorker(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		const methodReadChunk = 67
		stop := c.interceptMessages(simnet.Verdict{Drop: true}, func(message simnet.Message) bool { return message.Method == methodReadChunk })
		c.workers[0].wipeDisk()
		c.workers[0].start()
		c.waitUntilStarted(c.workers[0])
		c.runEveryQuery()
		time.Sleep(2 * time.Second)
		c.runEveryQuery()
		stop()
	})
}

func TestScenarioUnreachableReplicasYieldError(t *testing.T) {
	runScenario(t, 3, func(c *cluster) {
		c.isolate(c.findReplicas(c.writeBatches(1, c.workers[0]))...)
		c.requireNoAnswer(c.coordinators[0])
	})
}

// Each worker in turn is slow, by delays around the time at which its tasks are hedged. Requests are duplicated too.
func TestScenarioLateAndDuplicatePartialsCountOnce(t *testing.T) {
	shorttest.Skip(t)
	runScenarioOnWorkers(t, 3, treeWorkerCount, func(c *cluster) {
		duplicating := healthyNetwork
		duplicating.DuplicateRate, duplicating.StallDelay = 0.5, 50*time.Millisecond
		c.network.SetFaults(duplicating)
		for index, slow := range c.workers {
			stop := c.interceptMessages(simnet.Verdict{Delay: 20 * time.Millisecond << (index % 7)}, func(message simnet.Message) bool {
				return isQueryMethod(message.Method) && message.From == slow.name
			})
			c.runEveryQuery()
			stop()
		}
	})
}

// requireAnswerDespiteCrash crashes the worker that receives the nth message of a query, whether it is driver, aggregator, verifier or leaf.
func (c *cluster) requireAnswerDespiteCrash(sent *query, method string, messageNumber int) {
	c.requireReplyDespiteCrash(sent, queryRequest{NoCache: true, Method: method}, messageNumber)
}

func (c *cluster) requireReplyDespiteCrash(sent *query, request queryRequest, messageNumber int) {
	var remainingCount atomic.Int64
	remainingCount.Store(int64(messageNumber))
	c.setFilter(func(message simnet.Message) simnet.Verdict {
		if isQueryMethod(message.Method) && message.To[0] == 'w' && remainingCount.Add(-1) == 0 {
			c.tasks.Go(c.findMachine(message.To).crash)
		}
		return simnet.Verdict{}
	})
	_, err := c.sendQuery(c.ctx, sent, 0, request, c.coordinators[0])
	require.NoError(c.t, err, "crash at message %d of %s", messageNumber, sent.sql)
	c.heal()
	c.waitUntilStarted(c.workers...)
}

func TestScenarioQuerySurvivesCrashInAnyRound(t *testing.T) {
	runScenarioOnWorkers(t, 3, treeWorkerCount, func(c *cluster) {
		for messageNumber := 1; messageNumber <= 60; messageNumber += 1 + messageNumber/6 {
			c.requireAnswerDespiteCrash(queries[1+messageNumber%(len(queries)-1)], "", messageNumber)
		}
	})
}

// The simulation has too few groups for the planner to choose the keyed exchange, so the method "shuffle" selects it.
func TestScenarioKeyedExchangeSurvivesCrashesAndDuplicates(t *testing.T) {
	runScenarioOnWorkers(t, 3, treeWorkerCount, func(c *cluster) {
		for _, writer := range c.workers {
			c.writeBatches(4, writer) // Several tasks then have records of the same group.
		}
		duplicating := healthyNetwork
		duplicating.DuplicateRate, duplicating.StallDelay = 0.5, 50*time.Millisecond
		for index, sent := range groupedQueries {
			for messageNumber := 1 + index; messageNumber <= 100; messageNumber = 3*messageNumber + 2 {
				c.network.SetFaults(duplicating)
				c.requireAnswerDespiteCrash(sent, "shuffle", messageNumber)
			}
		}
	})
}
