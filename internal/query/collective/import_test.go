package collective

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestEveryLeafChecksTheImportID(t *testing.T) {
	const importID = 1 << 52
	runOnEachTopology(t, 16, func(t *testing.T, c *testCluster, topology string) {
		for _, worker := range c.workers[1:] {
			worker.node.config.CheckImportID = func(actual uint64) error {
				if actual != importID {
					return errcode.New(errcode.ShardUnavailable, "import ID is %d; expected %d", actual, importID)
				}
				return nil
			}
		}
		c.importID = importID
		_, err := c.runRound(topology)
		require.NoError(t, err)
		c.importID = 0
		_, err = c.runRound(topology)
		require.ErrorAs(t, err, new(*MissingError))
	})
}
