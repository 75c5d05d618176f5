package consensus

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// The stall detector and every statement need Node.mu. The test cannot wait for
// them during a hung read, because a goroutine that waits for a mutex stops the virtual clock.
func TestReadOfTheStateDoesNotBlockTheStallDetector(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		_, followers := c.waitForLeader()
		node := followers[0].node
		c.readCommands(followers[0])
		synctest.Wait() // No other goroutine holds the mutex.
		var err error
		require.NoError(c.t, node.View(func(kv.Reader) {
			if node.mu.TryLock() {
				node.mu.Unlock()
			} else {
				err = errors.New("a read of the state holds the mutex of the stall detector")
			}
		}))
		knownbug.ExpectFailure(c.t, "holds the mutex", err)
	})
}
