package loader

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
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

// requireCorrectedCopyCompletesLoad requires that older copies leave a load of formatLog(0, 200) incomplete, and that the whole log completes it.
func requireCorrectedCopyCompletesLoad(t *testing.T, cluster *fakeCluster) {
	for _, end := range []int{150, 150, 199, 199} {
		_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), writeFinishedFile(t, formatLog(0, end)))
		require.NoError(t, err)
		require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates(), "end %d", end)
	}
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 200), 1)
	require.NoError(t, cluster.checkNoFalseGap(t, 200))
}

var overlongLine = strings.Repeat("x", logformat.MaxRecordBytes+1) + "\n"

func TestCopyWithoutAnOverlongRecordCompletesTheLoad(t *testing.T) {
	cluster := newFakeCluster()
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100)
	requireLoadError(t, cluster.newLoader(Config{}), formatLog(0, 150)+overlongLine+formatLog(150, 200), "line 151")
	requireCorrectedCopyCompletesLoad(t, cluster)
}

func TestCopyWithoutABadRecordCompletesAKilledLoadWithQuarantine(t *testing.T) {
	cluster := newFakeCluster()
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100)
	cluster.writesUntilKill, cluster.commitsBeforeKill = 1, true
	files := cluster.newLoader(Config{ChunkBytes: len(formatLog(100, 110)), Options: logformat.Options{Quarantine: true}})
	requireLoadError(t, files, formatLog(0, 150)+"not a record\n"+formatLog(150, 200), errKilled.Error())
	requireCorrectedCopyCompletesLoad(t, cluster)
}

func TestCopyWithoutAnOverlongRecordNearTheEndCompletesTheLoad(t *testing.T) {
	cluster := newFakeCluster()
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100)
	requireLoadError(t, cluster.newLoader(Config{}), formatLog(0, 199)+overlongLine+formatLog(199, 200), "line 200")
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 200), 100)
	knownbug.ExpectFailure(t, "false gap", cluster.checkNoFalseGap(t, 200))
}

// generationFailingCluster refuses each batch that advances a load, as a worker does if a generated column fails for a record.
type generationFailingCluster struct{ *fakeCluster }

func (c generationFailingCluster) WriteBatch(ctx context.Context, request client.BatchRequest) (*client.BatchResponse, error) {
	if request.Load.EndOffset > request.Load.StartOffset {
		return nil, &client.Error{Code: "invalid_input", Message: `record 51, generated column "price": division by zero`}
	}
	return c.fakeCluster.WriteBatch(ctx, request)
}

// correctFailedGeneratedColumn requires an incomplete load after the failure, and then loads a copy without the record under another name.
func correctFailedGeneratedColumn(t *testing.T, cluster *fakeCluster) error {
	storedCount, files := len(cluster.listNumbers("requests")), New(Config{Cluster: generationFailingCluster{cluster}, Table: "requests"})
	requireLoadError(t, files, formatLog(0, 150)+formatLog(900, 901)+formatLog(150, 200), "division by zero")
	require.Equal(t, []string{client.LoadIncomplete}, cluster.listOpenStates())
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 200), uint64(200-storedCount))
	return cluster.checkNoFalseGap(t, 200)
}

func TestFailedGeneratedColumnListsAnIncompleteLoad(t *testing.T) {
	cluster := newClusterWithTable()
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100)
	require.NoError(t, correctFailedGeneratedColumn(t, cluster))
}

func TestCopyClearsTheEmptyLoadOfAFailedGeneratedColumn(t *testing.T) {
	knownbug.ExpectFailure(t, "false gap", correctFailedGeneratedColumn(t, newClusterWithTable()))
}
