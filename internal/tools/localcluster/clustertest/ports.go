package clustertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

// ReservePorts returns portCount loopback ports that stay reserved until the test ends.
// Another test could get an ephemeral port before the server listens on it.
func ReservePorts(t testing.TB, portCount int) []int {
	t.Helper()
	ports, release, err := localcluster.ReservePorts(portCount)
	require.NoError(t, err)
	t.Cleanup(release)
	return ports
}
