package worker

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestRetractionOfALegacyBatchIncludesItsRejects(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		request, identity := testRequest{"on_error=quarantine", plainLine + "bad\n"}, Identity{Key: "a"}
		c.storeLegacyRejects(request, identity)
		_, err := c.coordinator.RetractBatch(t.Context(), tableName, c.writeLegacyBatch(request, identity))
		require.NoError(t, err)
		if c.countStoredRecords(rejectsTableName) > 0 {
			err = errors.New("the reject remains")
		}
		knownbug.ExpectFailure(t, "the reject remains", err)
	})
}
