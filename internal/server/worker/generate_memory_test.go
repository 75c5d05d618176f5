package worker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestGeneratedColumnReservesItsTextsAndQuarantinesNoRecordForALackOfMemory(t *testing.T) {
	// The division fails for a size of 0, after which the parser evaluates the expression too.
	const largeRecord, badRecord = `{"object_id": "%", "response_bytes": 3000000}` + "\n", `{"object_id": "a", "response_bytes": 0}` + "\n"
	const longText = "repeat(object_id, response_bytes::integer)"
	for name, call := range map[string]string{
		"arguments": "length(greatest(" + strings.Repeat(longText+", ", 8) + "''))",
		"cache":     "(object_id LIKE " + longText + ")::integer",
	} {
		t.Run(name, func(t *testing.T) {
			configure := func(config *Config) { config.Memory = memory.NewBudget(memory.MinSize) }
			runConfiguredCluster(t, 2, configure, func(t *testing.T, c *cluster) {
				c.addColumn(schema.Column{Name: "computed", Type: value.Bigint, GeneratedAs: call + " / response_bytes"})
				for index, body := range []string{largeRecord, badRecord + largeRecord} {
					request := c.newBatchRequest(testRequest{"on_error=quarantine", body}, Identity{Key: fmt.Sprint(index)})
					_, err := c.worker.WriteBatch(t.Context(), request)
					require.Equal(t, errcode.TooLarge, errcode.Get(err))
					require.ErrorContains(t, err, "--memory")
				}
				require.Zero(t, c.countStoredRecords(rejectsTableName))
				require.Zero(t, c.worker.memory.GetReservedBytes(memory.Ingest))
				smallRecord := strings.Replace(largeRecord, "3000000", "30000", 1)
				require.EqualValues(t, 1, c.writeBatch(testRequest{"on_error=quarantine", badRecord + smallRecord}, Identity{Key: "small"}).RecordCount)
			})
		})
	}
}
