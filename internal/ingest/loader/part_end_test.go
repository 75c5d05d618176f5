package loader

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestFollowerSkipsTheLastFileOfEachPartOfAConcatenation(t *testing.T) {
	for _, banner := range []string{"", logBanner} {
		for _, commonCount := range []int{minDistinctiveRecords, 37, 900} {
			for name, suffix := range map[string]string{
				"end of the load": "", "negative jump": formatLog(0, 3000), "two jumps": formatLog(70_000, 72_000) + formatLog(100, 3000),
			} {
				t.Run(name, func(t *testing.T) {
					runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
						end := 60_000 + commonCount
						content := banner + formatLog(30_000, 60_000) + banner + formatLog(60_000, end) + banner + suffix
						id := requireLoad(t, cluster.newLoader(Config{}), content, uint64(end-30_000+strings.Count(suffix, "\n"))).LoadID
						requireLoad(t, cluster.newLoader(Config{}), content, 0)
						writeFileAtVirtualTime(t, path, banner+formatLog(60_000, end+500))
						followBriefly(t, cluster, path)
						require.NoError(t, cluster.checkNoDuplicates())
						require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
						cluster.retractLoad(id)
						followBriefly(t, cluster, path)
						require.Equal(t, listRange(60_000, end+500), cluster.listNumbers("requests"))
						require.Empty(t, cluster.listOpenStates())
					})
				})
			}
		}
	}
}

func TestFollowerStoresAFileThatOnlyResemblesAPartEnd(t *testing.T) {
	twoEndpoints := regexp.MustCompile(`([02468] \+0000\] "GET /)a`).ReplaceAllString(formatHealthChecks(9000, 9012), "${1}b")
	for name, test := range map[string]struct{ loaded, live string }{
		"next file":                       {formatLog(0, 9000), formatLog(9000, 9100)},
		"file of a time jump":             {formatLog(0, 3000) + formatLog(3100, 9000), formatLog(3000, 3100)},
		"three equal records":             {formatLog(0, 9003), formatLog(9000, 9100)},
		"health checks":                   {formatLog(0, 9000) + formatHealthChecks(9000, 9012), formatHealthChecks(9000, 9012) + formatLog(9012, 9100)},
		"health checks of two endpoints":  {formatLog(0, 9000) + twoEndpoints, twoEndpoints + formatLog(9012, 9100)},
		"health checks after own records": {formatLog(0, 8990) + formatHealthChecks(9000, 9012), formatLog(8990, 9000) + formatHealthChecks(9000, 9012)},
		"repeated requests of one second": {formatLog(1, 9000) + setSingleTime(formatLog(9000, 9020)), setSingleTime(formatLog(9000, 9020)) + formatLog(9020, 9100)},
		"scanner after an own record":     {formatLog(0, 200) + formatLog(201, 205), formatLog(200, 300)},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				requireLoad(t, cluster.newLoader(Config{}), test.loaded, uint64(strings.Count(test.loaded, "\n")))
				writeFileAtVirtualTime(t, path, test.live)
				followBriefly(t, cluster, path)
				require.Empty(t, cluster.listOpenStates())
				require.Len(t, cluster.listNumbers("requests"), strings.Count(test.loaded+test.live, "\n"))
			})
		})
	}
}

func TestFollowerSkipsALongLogThatAnEditReducesToItsLastRecords(t *testing.T) {
	for _, keptCount := range []int{4, 9, 100} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			appendFile(t, path, formatLog(0, 10_000))
			stop := startFollower(t, cluster, path)
			rewriteFile(t, path, formatLog(10_000-keptCount, 10_000))
			waitForPolls(5)
			stop()
			followBriefly(t, cluster, path)
			require.NoError(t, cluster.checkNoDuplicates())
			require.Contains(t, cluster.listOpenStates(), client.LoadGap)
		})
	}
}

// The files and the catalog are those of TestFollowerSkipsALongEditedLogWithOneStoredRecord, which needs the opposite result.
func TestFollowerStoresARepeatedRequestAfterARotationToADistantDirectory(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(0, 1000))
		defer startFollower(t, cluster, path)()
		appendFile(t, filepath.Join(t.TempDir(), "access.log.1"), formatLog(0, 1000))
		rewriteFile(t, path, formatLog(999, 1000))
		waitForPolls(5)
		require.Equal(t, append(listRange(0, 1000), 999), cluster.listNumbers("requests"))
	})
}

func TestTimeJumpIsFoundAtEachIndex(t *testing.T) {
	file, err := openInput(t.Context(), writeFinishedFile(t, formatLog(0, 1)))
	require.NoError(t, err)
	t.Cleanup(file.close)
	view, _, err := file.getView()
	require.NoError(t, err)
	first, err := newFakeCluster().newLoader(Config{}).readHead(t.Context(), file, view)
	require.NoError(t, err)
	for index := range 300 {
		for _, jumpSeconds := range []int{-5000, 5000} {
			data := []byte(formatLog(10_000, 10_000+index) + formatLog(9999+index+jumpSeconds, 10_299+jumpSeconds))
			jumpsByIndex := findTimeJumps([]byte(formatLog(9999, 10_000)), data, first.parser.AppendRecordEnds(nil, data, true), first.parser)
			require.Equal(t, map[int]time.Duration{index: time.Duration(jumpSeconds) * time.Second}, jumpsByIndex)
		}
	}
}
