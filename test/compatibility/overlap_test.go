package compatibility

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// checkExtractOfLoad shows that the fixture's load, which has neither a time range nor line hashes, still keeps a copy of one of its records out.
func (f *openedFixture) checkExtractOfLoad(t *testing.T) {
	command := clustertest.NewCommand(t,
		"ingest", "--server", f.cluster.ListCoordinators()[0].HTTP, "--table", tableName, "--source", "fixture", "-")
	command.Stdin = bytes.NewReader(formatCSV(rowRange{fileRows.start + 100, fileRows.start + 101}))
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "may repeat stored records")

	loads, err := f.client.FindLoadsInRange(t.Context(), tableName, "fixture", client.UnboundedTimes)
	require.NoError(t, err)
	require.Len(t, loads, 1)
	expected := client.TimeRange{Oldest: generateRecord(fileRows.start).time.UnixMicro(), Newest: generateRecord(fileRows.end - 1).time.UnixMicro()}
	require.Equal(t, &expected, loads[0].Times)
	require.False(t, loads[0].IsTimeRangeEstimated)
}
