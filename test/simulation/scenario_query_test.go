package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/rpc/simnet"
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

// A worker crashes when it receives its nth message of a query, as driver, aggregator or leaf.
func TestScenarioQuerySurvivesCrashInAnyRound(t *testing.T) {
	runScenarioOnWorkers(t, 3, treeWorkerCount, func(c *cluster) {
		for messageNumber := 1; messageNumber <= 60; messageNumber += 1 + messageNumber/6 {
			var mu sync.Mutex
			remainingCount := messageNumber
			c.setFilter(func(message simnet.Message) simnet.Verdict {
				mu.Lock()
				defer mu.Unlock()
				if isQueryMethod(message.Method) && message.To[0] == 'w' {
					if remainingCount--; remainingCount == 0 {
						c.tasks.Go(c.findMachine(message.To).crash)
					}
				}
				return simnet.Verdict{}
			})
			_, err := c.sendQuery(c.ctx, queries[1+messageNumber%(len(queries)-1)], 0, queryRequest{NoCache: true}, c.coordinators[0])
			require.NoError(c.t, err, "crash at message %d", messageNumber)
			c.heal()
			c.waitUntilStarted(c.workers...)
		}
	})
}
