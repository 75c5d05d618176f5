package loader

import (
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestConcatenationOfLoadedFilesIsRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	first, repetitive := formatBills(listRange(100, 200)), formatBills(drawSizes(random, 0, 2, 2000))
	for name, contents := range map[string][3]string{
		"logs":               {formatLog(0, 100), formatLog(100, 200), formatLog(100, 200)},
		"one record":         {formatLog(0, 100), formatLog(100, 101), formatLog(100, 200)},
		"unterminated":       {strings.TrimSpace(formatLog(0, 100)), formatLog(100, 101), "\n" + formatLog(100, 101)},
		"after new records":  {formatLog(0, 100), formatLog(150, 200), formatLog(100, 300)},
		"repetitive records": {first, repetitive, repetitive},
		"one header":         {first, repetitive, strings.TrimPrefix(repetitive, formatBills(nil))},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newClusterWithTable()
			files := cluster.newLoader(Config{})
			requireLoad(t, files, contents[0], 100)
			second, err := files.LoadFile(t.Context(), writeFinishedFile(t, contents[1]))
			require.NoError(t, err)
			requireLoadError(t, files, contents[0]+contents[2], "retract --load "+second.LoadID)
			requireLoadError(t, cluster.newLoader(Config{OnDifference: Replace}), contents[0]+contents[2], "retract --load "+second.LoadID)
			require.Len(t, cluster.listNumbers("requests"), 100+int(second.StoredCount))
			require.Empty(t, cluster.listOpenStates())
		})
	}
}

func TestConcatenationThatWasLoadedAsNewCanGrow(t *testing.T) {
	cluster := newFakeCluster()
	files := cluster.newLoader(Config{})
	requireLoad(t, files, formatLog(0, 100), 100)
	requireLoad(t, files, formatLog(100, 200), 100)
	requireLoad(t, cluster.newLoader(Config{OnDifference: LoadAsNew}), formatLog(0, 200), 100)
	requireLoad(t, files, formatLog(0, 210), 10)
}

func TestExtensionByAConcurrentlyLoadedFileIsRefused(t *testing.T) {
	cluster := newFakeCluster()
	requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100)
	interrupted := &interruptingCluster{fakeCluster: cluster, onListLoads: func() {}, onWriteBatch: sync.OnceFunc(func() {
		requireLoad(t, cluster.newLoader(Config{}), formatLog(100, 200), 100)
	})}
	requireLoadError(t, New(Config{Cluster: interrupted, Table: "requests"}), formatLog(0, 200), "shares records")
	require.Equal(t, listRange(0, 200), cluster.listNumbers("requests"))
}

func TestRestartedFollowerRefusesABacklogThatAnotherLoadHas(t *testing.T) {
	for _, start := range []int{200, 230} {
		for _, resolution := range []string{"retract", "as-new", "rotate"} {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				appendFile(t, path, formatLog(0, 200))
				followBriefly(t, cluster, path)
				appendFile(t, path, formatLog(200, 400))
				copyID := requireLoad(t, cluster.newLoader(Config{}), formatLog(start, start+100), 100).LoadID
				followBriefly(t, cluster, path)
				defer startFollower(t, cluster, path)()
				appendFile(t, path, formatLog(400, 500))
				retryPollCount := 2 * int(refusalRetryTime/pollInterval)
				waitForPolls(retryPollCount)
				require.NoError(t, cluster.checkNoDuplicates())
				require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
				expectedCount := 600
				switch resolution {
				case "retract":
					cluster.retractLoad(copyID)
				case "as-new":
					requireLoad(t, cluster.newLoader(Config{OnDifference: LoadAsNew}), formatLog(0, 500), 300)
					expectedCount += 100
				case "rotate":
					moveFile(t, path, path+".1")
				}
				appendFile(t, path, formatLog(500, 600))
				waitForPolls(4 * retryPollCount)
				if resolution == "rotate" {
					require.NoError(t, cluster.checkNoDuplicates())
					require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
					cluster.retractLoad(copyID)
					requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 500), 300)
				}
				require.Len(t, cluster.listNumbers("requests"), expectedCount)
				require.Empty(t, cluster.listOpenStates())
			})
		}
	}
}
