package loader

import (
	"fmt"
	"sync"
	"testing"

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

func TestOverlapWithTheEndOfAnUnfinishedFollowedLoadIsRefused(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, path string) {
		appendFile(t, path, formatLog(1000, 2000))
		followBriefly(t, cluster, path)
		loadUnlessRefused(t, cluster.newLoader(Config{}), formatLog(1996, 3000))
		knownbug.ExpectFailure(t, "stored twice", cluster.checkNoDuplicates())
	})
}
