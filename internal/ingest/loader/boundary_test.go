package loader

import (
	"fmt"
	"sync"
	"testing"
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
