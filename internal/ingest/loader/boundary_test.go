package loader

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestFileThatOverlapsTheStartOrEndOfALoadIsRefused(t *testing.T) {
	for overlapCount := sampleWindowRecords; overlapCount < 500; overlapCount += 1 + overlapCount/2 {
		files := newFakeCluster().newLoader(Config{})
		requireLoad(t, files, formatLog(1000, 1500), 500)
		requireLoad(t, files, formatLog(1000, 2000), 500)
		requireLoadError(t, files, formatLog(2000-overlapCount, 3000), "shares records")
		requireLoadError(t, files, formatLog(0, 1000+overlapCount), "shares records")
		requireLoad(t, files, formatLog(2000, 3000), 1000)
		requireLoad(t, files, formatLog(0, 1000), 1000)
	}
}

func TestFileThatOverlapsTheEndOfAConcurrentLoadIsRefused(t *testing.T) {
	cluster := newFakeCluster()
	interrupted := &interruptingCluster{fakeCluster: cluster, onListLoads: func() {}, onWriteBatch: sync.OnceFunc(func() {
		requireLoad(t, cluster.newLoader(Config{}), formatLog(0, 1000), 1000)
	})}
	requireLoadError(t, New(Config{Cluster: interrupted, Table: "requests"}), formatLog(990, 2000), "shares records")
}

func TestFilesWithOneTrailerOrARepeatedRequestAreAllLoaded(t *testing.T) {
	for index := range 50 {
		files := newFakeCluster().newLoader(Config{Source: fmt.Sprint("edge", index)})
		repeated := formatSizes([]int{500, 501, 500, 501, 500})
		requireLoad(t, files, formatLog(0, 200)+repeated, 205)
		requireLoad(t, files, repeated+formatLog(200, 400)+formatLog(900, 904), 209)
		requireLoad(t, files, formatLog(600, 630)+formatLog(900, 904), 34)
	}
}

func TestOverlapIsRefusedDespiteBannersAndFooters(t *testing.T) {
	const header, banner, footer = "customer,response_bytes\n", "exported,today\n", "total,unknown\nrows,many\n"
	for index := range 10 {
		files := newClusterWithTable().newLoader(Config{Source: fmt.Sprint("edge", index), Options: logformat.Options{Quarantine: true}})
		formatExport := func(start, end int) string {
			return "\ufeff" + header + banner + formatBills(listRange(start, end))[len(header):] + footer
		}
		requireLoad(t, files, formatExport(100, 200), 100)
		requireLoadError(t, files, formatExport(196, 300), "shares records")
		requireLoadError(t, files, formatExport(0, 104), "shares records")
		requireLoadError(t, files, formatBills(listRange(196, 300)), "shares records")
		requireLoad(t, files, formatExport(200, 300), 100)
	}
}

func TestOverlapIsRefusedDespiteAByteOrderMark(t *testing.T) {
	for _, formatFile := range []func(start, end int) string{formatLog, func(start, end int) (content string) {
		for size := start; size < end; size++ {
			content += fmt.Sprintf(`{"response_bytes":%d}`+"\n", size)
		}
		return content
	}} {
		files := newClusterWithTable().newLoader(Config{})
		requireLoad(t, files, "\ufeff"+formatFile(100, 200), 100)
		requireLoadError(t, files, "\ufeff"+formatFile(196, 300), "shares records")
		requireLoadError(t, files, formatFile(0, 104), "shares records")
	}
}

func TestOverlapWithTheStartOfAFollowedLoadIsRefused(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(1000, 2000))
		followBriefly(t, cluster, path)
		requireLoadError(t, cluster.newLoader(Config{}), formatLog(0, 1004), "shares records")
	})
}

func TestOverlapWithTheEndOfAStoppedFollowersLoadIsRefused(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		for end := 1500; end <= 2000; end += 500 {
			appendFile(t, path, formatLog(end-500, end))
			followBriefly(t, cluster, path)
			followBriefly(t, cluster, path)
			requireLoadError(t, cluster.newLoader(Config{}), formatLog(end-4, 3000), "shares records")
		}
		requireLoad(t, cluster.newLoader(Config{}), formatLog(2000, 3000), 1000)
	})
}

func TestLargeConcatenationIsRefusedIfAPartIsStoredDuringItsParse(t *testing.T) {
	cluster := newFakeCluster()
	file, err := openInput(t.Context(), writeFinishedFile(t, formatLog(0, 6000)))
	require.NoError(t, err)
	defer file.close()
	load, view := cluster.newLoader(Config{ChunkBytes: 100_000}).newFileLoad(file), inputView{size: int64(len(formatLog(0, 6000))), isFinal: true}
	load.isStaged = true
	require.NoError(t, load.identify(t.Context(), view))
	requireLoad(t, cluster.newLoader(Config{}), formatLog(5000, 5100), 100)
	require.ErrorIs(t, load.catchUp(t.Context(), view), errDifferent)
	require.Equal(t, listRange(5000, 5100), cluster.listNumbers("requests"))
}

func TestOverlapWithTheEndOfAnUnfinishedFollowedLoadIsRefused(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(1000, 2000))
		defer startFollower(t, cluster, path)()
		end := 2000
		for _, addedCount := range []int{0, 1, 1, 2, 5, 30, 1, 460} {
			appendFile(t, path, formatLog(end, end+addedCount))
			end += addedCount
			waitForPolls(2)
			for _, overlapCount := range []int{4, 5, 9, 40} {
				requireLoadError(t, cluster.newLoader(Config{}), formatLog(end-overlapCount, 3000), "shares records")
			}
		}
		requireLoad(t, cluster.newLoader(Config{}), formatLog(end, 3000), 500)
		require.Equal(t, listRange(1000, 3000), cluster.listNumbers("requests"))
	})
}

func TestChangeOfEndTagsSendsNoOtherAttributes(t *testing.T) {
	stored := client.LoadAttributes{Tags: []string{"Ra", "follow-a", "Ta", "Tb", "Tc"}}
	next := client.LoadAttributes{Tags: []string{"Ra", "Ta", "Td", "follow-a"}}
	attributes, endTags := computeAttributeUpdate(stored, next)
	require.Nil(t, attributes)
	require.Equal(t, &client.EndTagUpdate{KeptCount: 1, AddedTags: []string{"Td"}}, endTags)
	next.Tags[0] = "Rb"
	attributes, endTags = computeAttributeUpdate(stored, next)
	require.Equal(t, &next, attributes)
	require.Nil(t, endTags)
}

func TestFollowerDoesNotStoreAppendedRecordsThatAnotherLoadHas(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(1000, 2000))
		defer startFollower(t, cluster, path)()
		requireLoad(t, cluster.newLoader(Config{}), formatLog(2000, 3000), 1000)
		appendFile(t, path, formatLog(2000, 3000))
		waitForPolls(2)
		require.NoError(t, cluster.checkNoDuplicates())
		require.Equal(t, []string{client.LoadGap}, cluster.listOpenStates())
	})
}

const longFooter = "Total of all customers,see invoice\nThis report is confidential,x\nDo not distribute this file,x\n" +
	"Copyright Example Incorporated,x\nGenerated by the billing suite,x\n"

func TestExportsWithOneLongFooterAreAllLoaded(t *testing.T) {
	for _, rowCount := range []int{2, 3, 8} {
		files := newClusterWithTable().newLoader(Config{Options: logformat.Options{Quarantine: true}})
		for day := range 5 {
			requireLoad(t, files, formatBills(listRange(100*day, 100*day+rowCount))+longFooter, uint64(rowCount))
		}
	}
}

func TestJSONCopyThatIsIndentedWithTabsIsRefused(t *testing.T) {
	formatArray := func(indent, space string) string {
		var objects []string
		for size := range 100 {
			objects = append(objects, fmt.Sprintf("%s{\n%[1]s%[1]s\"customer\":%s\"acme\",\n%[1]s%[1]s\"response_bytes\":%[2]s%d\n%[1]s}", indent, space, size))
		}
		return "[\n" + strings.Join(objects, ",\n") + "\n]\n"
	}
	files := newClusterWithTable().newLoader(Config{})
	requireLoad(t, files, formatArray("  ", " "), 100)
	requireLoadError(t, files, formatArray("\t", " "), "Pass --replace")
	requireLoadError(t, files, formatArray("\t", "\t"), "Pass --replace")
}

func TestCSVCopyOfTabSeparatedRowsInBracesIsRefused(t *testing.T) {
	formatExport := func(delimiter string, sizes []int) string {
		content := "customer,response_bytes,object_id\n"
		for _, size := range sizes {
			content += fmt.Sprintf("{%08d-aaaa},%[1]d,{tag%[1]d}\n", size)
		}
		return strings.ReplaceAll(content, ",", delimiter)
	}
	files, sizes := newClusterWithTable().newLoader(Config{Format: logformat.CSV}), listRange(0, 500)
	requireLoad(t, files, formatExport("\t", sizes), 500)
	slices.Reverse(sizes)
	requireLoadError(t, files, formatExport(",", sizes), "Pass --replace")
}

func TestExportsWithAFooterAndOneRowAreAllLoaded(t *testing.T) {
	files := newClusterWithTable().newLoader(Config{Options: logformat.Options{Quarantine: true}})
	for day := range 5 {
		requireLoad(t, files, formatBills([]int{day})+fmt.Sprintf("Generated on day %d,x\n", day)+longFooter, 1)
	}
}

func TestExportsWithAFooterAndNoRowAreAllLoaded(t *testing.T) {
	files := newClusterWithTable().newLoader(Config{Options: logformat.Options{Quarantine: true}})
	requireLoad(t, files, formatBills(nil)+"Generated on day 1,x\n"+longFooter, 0)
	_, err := files.LoadFile(t.Context(), writeFinishedFile(t, formatBills(nil)+"Generated on day 2,x\n"+longFooter))
	knownbug.ExpectFailure(t, errDifferent.Error(), err)
}

func TestReformattedFileWithOneRecordIsRefused(t *testing.T) {
	const reformatted = "[{\n\t\"customer\": \"www.example.com\",\n\t\"response_bytes\": 7\n}]\n"
	cluster := newClusterWithTable()
	files := cluster.newLoader(Config{})
	requireLoad(t, files, `{"customer":"www.example.com","response_bytes":7}`+"\n", 1)
	requireLoadError(t, files, reformatted, "Pass --replace")
	requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), reformatted, 1)
	requireLoad(t, files, strings.Replace(reformatted, "7", "8", 1), 1)
	require.Equal(t, []int{7, 8}, cluster.listNumbers("requests"))
}

func TestEqualSingleRowsUnderDifferentHeadersAreBothLoaded(t *testing.T) {
	files := newClusterWithTable().newLoader(Config{})
	requireLoad(t, files, "customer,response_bytes\nwww.example.com,1000\n", 1)
	path := filepath.Join(t.TempDir(), "objects.csv")
	appendFile(t, path, "object_id,response_bytes\nwww.example.com,1000\n")
	_, err := files.LoadFile(t.Context(), path)
	require.NoError(t, err)
}
