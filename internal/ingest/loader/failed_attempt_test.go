package loader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func TestOlderCopyLeavesTheLoadOfAGrownFileIncomplete(t *testing.T) {
	grown := formatLog(0, 150) + "not a record\n" + formatLog(150, 200)
	for name, failLoad := range map[string]func(*testing.T, *fakeCluster){
		"bad record": func(t *testing.T, cluster *fakeCluster) {
			requireLoadError(t, cluster.newLoader(Config{}), grown, "line 151")
		},
		"follower": func(t *testing.T, cluster *fakeCluster) {
			require.ErrorContains(t, cluster.newLoader(Config{}).Follow(t.Context(), writeFinishedFile(t, grown)), "line 151")
		},
		"kill": func(t *testing.T, cluster *fakeCluster) {
			cluster.writesUntilKill, cluster.commitsBeforeKill = 1, true
			requireLoadError(t, cluster.newLoader(Config{ChunkBytes: len(formatLog(100, 110))}), formatLog(0, 200), errKilled.Error())
		},
	} {
		for _, isQuarantined := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				cluster := newFakeCluster()
				files := cluster.newLoader(Config{})
				requireLoad(t, files, formatLog(0, 100), 100)
				failLoad(t, cluster)
				for _, end := range []int{len(cluster.listNumbers("requests")), 120, 150} {
					_, err := files.LoadFile(t.Context(), writeFinishedFile(t, formatLog(0, end)))
					require.NoError(t, err)
					require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates(), "end %d", end)
				}
				if isQuarantined {
					requireLoad(t, cluster.newLoader(Config{Options: logformat.Options{Quarantine: true}}), grown, 50)
				} else {
					requireLoad(t, files, formatLog(0, 200), 50)
				}
				require.Equal(t, listRange(0, 200), cluster.listNumbers("requests"))
				require.Empty(t, cluster.listOpenStates())
			})
		}
	}
}

func TestCopyWithoutTheOnlyAppendedBadRecordCompletesTheLoad(t *testing.T) {
	cluster := newFakeCluster()
	files := cluster.newLoader(Config{})
	requireLoad(t, files, formatLog(0, 100), 100)
	requireLoadError(t, files, formatLog(0, 100)+"not a record\n", "line 101")
	require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates())
	requireLoad(t, files, formatLog(0, 100), 0)
	require.Empty(t, cluster.listOpenStates())
}
