package loader

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestUneditedFilesWithTheTimesOfADeletedOneAreStored(t *testing.T) {
	for name, formatRow := range map[string]func(fileIndex, row int) (seconds, size int){
		"one hour":                 func(fileIndex, row int) (int, int) { return 0, 100*fileIndex + row },
		"hours with equal sizes":   func(_, row int) (int, int) { return 3600 * row, row },
		"seconds with other sizes": func(fileIndex, row int) (int, int) { return row, 100*fileIndex + row },
		"seconds with one size":    func(_, row int) (int, int) { return row, 0 },
		"one second":               func(_, row int) (int, int) { return 7, row },
	} {
		t.Run(name, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				cluster.createTable("requests", getNewTableColumns(logformat.Common))
				writeUsage := func(path string, fileIndex int) {
					var content strings.Builder
					for row := range 20 {
						seconds, size := formatRow(fileIndex, row)
						fmt.Fprintf(&content, "%s,/%d/%d,%d\n", time.Date(2024, 1, 31, 0, 0, seconds, 0, time.UTC).Format(time.RFC3339), fileIndex, row, size)
					}
					writeFileAtVirtualTime(t, path, "ts,object_id,response_bytes\n"+content.String())
				}
				writeUsage(path, 0)
				stop := startFollower(t, cluster, path)
				moveFile(t, path, path+".1")
				writeUsage(path, 1)
				stop()
				require.NoError(t, os.Remove(path+".1"))
				moveFile(t, path, path+".2")
				writeUsage(path+".1", 2)
				writeUsage(path, 3)
				followBriefly(t, cluster, path)
				require.Empty(t, cluster.listOpenStates())
				require.Len(t, cluster.listNumbers("requests"), 80)
			})
		})
	}
}

func TestMaskedFileIsNotStoredAgainBesideItsBackup(t *testing.T) {
	singleTime := setSingleTime(formatLog(0, 100))
	singleSize := regexp.MustCompile(`/a (.*) (\d+)\n`).ReplaceAllString(singleTime, "/$2 $1 2\n")
	for _, content := range []string{formatLog(0, 100), singleTime, singleSize} {
		for _, suffix := range []string{"", ".1"} {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				appendFile(t, path, content)
				defer startFollower(t, cluster, path)()
				if suffix != "" {
					moveFile(t, path, path+suffix)
					writeFileAtVirtualTime(t, path, formatLog(100, 200))
				}
				expected := cluster.listNumbers("requests")
				moveFile(t, path+suffix, path+suffix+".bak")
				writeFileAtVirtualTime(t, path+suffix, maskAddresses(content))
				require.Equal(t, expected, cluster.listNumbers("requests"))
				require.Contains(t, cluster.listOpenStates(), client.LoadGap)
			})
		}
	}
}

func TestMaskedFileIsNotStoredAgainAfterAManualLoad(t *testing.T) {
	for _, test := range []struct {
		suffix          string
		isFollowedFirst bool
	}{{"", true}, {".copy", true}, {"", false}, {".1", false}} {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			if writeFileAtVirtualTime(t, path, formatLog(0, 100)); test.isFollowedFirst {
				followBriefly(t, cluster, path)
			}
			moveFile(t, path, path+test.suffix)
			_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), path+test.suffix)
			require.NoError(t, err)
			moveFile(t, path+test.suffix, path)
			writeFileAtVirtualTime(t, path, maskAddresses(formatLog(0, 100)))
			followBriefly(t, cluster, path)
			require.Equal(t, listRange(0, 100), cluster.listNumbers("requests"))
		})
	}
}

// followAndMaskLog lets a follower store 30 records one by one, and then masks them and removes the first removedCount.
func followAndMaskLog(t *testing.T, cluster *fakeCluster, path string, removedCount int) {
	defer startFollower(t, cluster, path)()
	for index := range 30 {
		appendFile(t, path, formatLog(index, index+1))
		waitForPolls(1)
	}
	writeFileAtVirtualTime(t, path, maskAddresses(formatLog(removedCount, 30)))
}

func TestMaskedFileWithoutItsFirstTenRecordsIsNotStoredAgain(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followAndMaskLog(t, cluster, path, 10)
		require.NoError(t, cluster.checkNoDuplicates())
	})
}

func TestMaskedFileWithoutItsFirstElevenRecordsIsNotStoredAgain(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		followAndMaskLog(t, cluster, path, 11)
		require.NoError(t, cluster.checkNoDuplicates())
	})
}

// formatLogWithCoarseTimes gives each run of 100 records of formatLog the time of its first.
func formatLogWithCoarseTimes(start, end int) string {
	var content strings.Builder
	for size := start; size < end; size++ {
		line := formatLog(size/100*100, size/100*100+1)
		fmt.Fprintln(&content, line[:strings.LastIndex(line, " ")], size)
	}
	return content.String()
}

func TestMaskedEndOfALogIsNotStoredAgain(t *testing.T) {
	for _, formatRecords := range []func(start, end int) string{formatLog, formatLogWithCoarseTimes} {
		for _, edited := range [][2]int{{25, 5000}, {4800, 5000}, {2000, 5200}} {
			for _, isReloaded := range []bool{false, true} {
				runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
					writeFileAtVirtualTime(t, path, formatRecords(0, 5000))
					if followBriefly(t, cluster, path); isReloaded {
						requireLoad(t, cluster.newLoader(Config{}), formatRecords(0, 5000), 0)
					}
					writeFileAtVirtualTime(t, path, maskAddresses(formatRecords(edited[0], edited[1])))
					followBriefly(t, cluster, path)
					require.Equal(t, listRange(0, 5000), cluster.listNumbers("requests"))
					require.Contains(t, cluster.listOpenStates(), client.LoadGap)
				})
			}
		}
	}
}

func TestFileThatRepeatsTheLastNumbersOfADeletedOneIsStored(t *testing.T) {
	for name, repeated := range map[string]string{"within a second": formatLogWithCoarseTimes(100, 120), "after a clock step": formatHealthChecks(100, 120)} {
		t.Run(name, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
				writeFileAtVirtualTime(t, path, formatLog(0, 100)+repeated)
				followBriefly(t, cluster, path)
				writeFileAtVirtualTime(t, path, maskAddresses(repeated)+formatLog(120, 200))
				followBriefly(t, cluster, path)
				require.Len(t, cluster.listNumbers("requests"), 220)
			})
		})
	}
}

func TestMaskedEndOfARotatedFileIsNotStoredAgain(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, formatLog(0, 100))
		defer startFollower(t, cluster, path)()
		moveFile(t, path, path+".1")
		writeFileAtVirtualTime(t, path, formatLog(100, 200))
		waitForPolls(90)
		rewriteFile(t, path+".1", maskAddresses(formatLog(50, 100)))
		waitForPolls(5)
		require.Equal(t, listRange(0, 200), cluster.listNumbers("requests"))
	})
}

func TestFileWithTheLastTimesAndNumbersOfAnotherLogIsStored(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 100), 100)
		writeFileAtVirtualTime(t, path, maskAddresses(formatLog(50, 100)))
		followBriefly(t, cluster, path)
		require.Len(t, cluster.listNumbers("requests"), 150)
	})
}

func TestMaskedFileWithoutItsFirstElevenAndItsLastRecordIsNotStoredAgain(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, formatLog(0, 30))
		followBriefly(t, cluster, path)
		writeFileAtVirtualTime(t, path, maskAddresses(formatLog(11, 29)))
		followBriefly(t, cluster, path)
		knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
	})
}

// Each kind of tag is read back by its prefix when a load continues.
func TestContinuedLoadHasTheEndTagsOfASingleLoad(t *testing.T) {
	listEndTags := func(recordCounts ...int) (endTags []string) {
		runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
			for _, recordCount := range recordCounts {
				writeFileAtVirtualTime(t, path, formatLog(0, recordCount))
				_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), path)
				require.NoError(t, err)
			}
			loads, err := cluster.ListLoads(t.Context(), "requests", "")
			require.NoError(t, err)
			require.Len(t, loads, 1)
			_, endTags = splitEndTags(loads[0].LoadAttributes)
		})
		return endTags
	}
	expected := listEndTags(1000)
	require.NotEmpty(t, expected)
	require.Equal(t, expected, listEndTags(100, 200, 1000))
}

// searchObservingCluster calls onFindLoads before a search for row tags.
type searchObservingCluster struct {
	*fakeCluster
	onFindLoads func()
}

func (c *searchObservingCluster) FindLoads(ctx context.Context, table string, tags []string) ([]client.Load, error) {
	if slices.ContainsFunc(tags, func(tag string) bool { return strings.HasPrefix(tag, rowTagPrefix) }) {
		c.onFindLoads()
	}
	return c.fakeCluster.FindLoads(ctx, table, tags)
}

func TestRotatedFileIsNoEditOfItsConcurrentLoad(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		writeFileAtVirtualTime(t, path, formatLog(0, 100))
		followBriefly(t, cluster, path)
		moveFile(t, path, path+".2")
		writeFileAtVirtualTime(t, path+".1", formatLog(100, 200))
		writeFileAtVirtualTime(t, path, formatLog(200, 300))
		observing := &searchObservingCluster{fakeCluster: cluster, onFindLoads: sync.OnceFunc(func() {
			_, err := cluster.newLoader(Config{}).LoadFile(t.Context(), path+".1")
			require.NoError(t, err)
		})}
		var notices strings.Builder
		stop := startFollowerWithConfig(t, Config{Cluster: observing, Notify: func(message string) { notices.WriteString(message) }}, path)
		waitForPolls(5)
		stop()
		require.NotContains(t, notices.String(), "same times and numbers")
		require.NoError(t, cluster.checkNoFalseGap(t, 300))
	})
}
