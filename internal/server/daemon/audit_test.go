package daemon_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

func TestAuditLogHasChangesOfLoadsAndWorkers(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	require.NoError(t, api.DrainWorker(t.Context(), "w2"))
	require.NoError(t, api.RemoveWorker(t.Context(), "w2"))
	runOnTable := func(arguments ...string) {
		_, err := clustertest.RunCommand(t, append(arguments, "--table", "requests", "--server", cluster.ListCoordinators()[0].HTTP)...)
		require.NoError(t, err)
	}
	path := filepath.Join(t.TempDir(), "requests.csv")
	loadFile := func(lastLine string, flags ...string) client.Load {
		require.NoError(t, os.WriteFile(path, []byte(sampleCSV+lastLine), 0o600))
		runOnTable(append([]string{"ingest", path}, flags...)...)
		loads, err := api.ListLoads(t.Context(), "requests", "")
		require.NoError(t, err)
		require.Len(t, loads, 1)
		return loads[0]
	}
	first, second := loadFile("2024-03-03,/c,1\n"), loadFile("2024-03-03,/c,2\n", "--replace")
	runOnTable("loads", "--accept", second.ID)
	require.NoError(t, api.DeleteFollower(t.Context(), "requests", "follower-1"))
	require.NoError(t, api.AcceptRejects(t.Context(), "requests", client.RejectAcceptance{CountByLoad: map[string]uint64{second.ID: 1}}))
	runOnTable("retract", "--load", second.ID)

	var lines []string
	for _, node := range append(cluster.ListCoordinators(), cluster.ListWorkers()...) {
		log := clustertest.ReadLog(t, cluster, node.ID)
		for _, match := range regexp.MustCompile(`(?m)msg=audit .*action=(.*?) token=.*? ((?:table|worker)=.*?)(?: request=\d+)?$`).FindAllStringSubmatch(log, -1) {
			require.NotContains(t, match[0], "error=")
			lines = append(lines, match[1]+" "+match[2])
		}
	}
	require.Subset(t, lines, []string{
		`"set draining" worker=w2 draining=true`, `"remove worker" worker=w2`,
		`"replace load" table=requests load=` + first.ID + " new_load=" + second.ID,
		`"accept load" table=requests load=` + second.ID, "retract table=requests load=" + second.ID + " record_count=4",
		`"accept follower" table=requests follower=follower-1`, `"accept rejects" table=requests load_count=1`,
	})
}
