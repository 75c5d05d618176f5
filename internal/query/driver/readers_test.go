package driver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const dailyRecordCount, firstTestDay = 100_000_000, 20_000

// listDailyExtents returns one extent for each worker and day, with copies on the workers 1 and 3 positions further.
func listDailyExtents(workerCount, dayCount, replicaCount int) (extents []*extentView) {
	for index := range workerCount * dayCount {
		extent := &extentView{id: snapshot.ExtentID(index + 1), recordCount: dailyRecordCount, batchCount: 1}
		extent.maxTick = int64(firstTestDay+index/workerCount) * ticksPerDay
		for _, offset := range []int{0, 1, 3}[:replicaCount] {
			extent.replicas = append(extent.replicas, snapshot.WorkerID((index+offset)%workerCount))
		}
		extents = append(extents, extent)
	}
	return extents
}

func TestLoadOfFailedWorkersIsSpread(t *testing.T) {
	const workerCount = 1_000
	for _, test := range []struct {
		dayCount, replicaCount int
		excluded               []snapshot.WorkerID
		expectedMaxDays        int
	}{
		{30, 2, nil, 30}, {31, 3, nil, 31}, {1, 2, nil, 1},
		{30, 2, []snapshot.WorkerID{7}, 36}, {30, 3, []snapshot.WorkerID{7}, 34}, {30, 3, []snapshot.WorkerID{7, 8, 500}, 35},
		{7, 2, []snapshot.WorkerID{7}, 9}, {7, 3, []snapshot.WorkerID{7}, 8}, {2, 2, []snapshot.WorkerID{7}, 3},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			extents := listDailyExtents(workerCount, test.dayCount, test.replicaCount)
			plan := planReaders(extents, workerCount, firstTestDay+100, test.excluded)
			require.EqualValues(t, test.expectedMaxDays*dailyRecordCount, newDataset(plan.listParts()).largestTask)
		})
	}
}

func TestLoadOfASmallClusterIsLeveledNearItsMean(t *testing.T) {
	plan := planReaders(listDailyExtents(6, 30, 2), 6, firstTestDay+100, []snapshot.WorkerID{2})
	require.EqualValues(t, 38*dailyRecordCount, slices.Max(plan.loads))
}

func TestReaderOfAnExtentIsTheSameInEveryWindow(t *testing.T) {
	const workerCount, dayCount = 20, 40
	for replicaCount := 2; replicaCount <= 3; replicaCount++ {
		extents := listDailyExtents(workerCount, dayCount, replicaCount)
		expected := planReaders(extents, workerCount, firstTestDay+dayCount-1, nil).readers
		require.Equal(t, make([]uint8, workerCount), expected[len(expected)-workerCount:], "the newest day")
		require.EqualValues(t, replicaCount-1, slices.Max(expected))
		for start := 0; start < len(extents); start += workerCount {
			for end := start + workerCount; end <= len(extents); end += workerCount {
				require.Equal(t, expected[start:end], planReaders(extents[start:end], workerCount, firstTestDay+dayCount-1, nil).readers)
			}
		}
	}
}

func TestSecondCopiesInASmallZoneAreNotOverloaded(t *testing.T) {
	const workerCount = 10
	extents := listDailyExtents(workerCount, 2, 2)[workerCount:]
	for _, extent := range extents[:workerCount-2] {
		extent.replicas[1] = workerCount - 1 - extent.replicas[0]%2
	}
	require.EqualValues(t, dailyRecordCount, slices.Max(planReaders(extents, workerCount, firstTestDay+100, nil).loads))
}

func TestRandomReaderPlansKeepEveryCopyAndAvoidUnusableOnes(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		workerCount := 4 + random.IntN(10)
		var excluded []snapshot.WorkerID
		for range random.IntN(4) {
			excluded = append(excluded, snapshot.WorkerID(random.IntN(workerCount)))
		}
		isUsable := func(worker snapshot.WorkerID) bool { return !slices.Contains(excluded, worker) }
		extents := make([]*extentView, random.IntN(100))
		for index := range extents {
			extent := &extentView{id: snapshot.ExtentID(index), recordCount: 1 + random.Uint64N(1000), tickRange: tickRange{0, random.Int64N(1<<20) - 1<<19}}
			for _, worker := range random.Perm(workerCount)[:1+random.IntN(4)] {
				extent.replicas = append(extent.replicas, snapshot.WorkerID(worker))
			}
			extent.hasIncompleteCopy, extents[index] = random.IntN(5) == 0, extent
		}
		plan := planReaders(extents, workerCount, 3, excluded)
		for index, part := range plan.listParts() {
			extent := extents[index]
			require.ElementsMatch(t, extent.replicas, part.Replicas)
			if extent.hasIncompleteCopy {
				require.Equal(t, extent.replicas, part.Replicas)
			} else {
				require.Equal(t, slices.ContainsFunc(extent.replicas, isUsable), isUsable(part.Replicas[0]), "seed %d, extent %d", seed, index)
			}
		}
		for _, standby := range plan.listStandbyExtents(int(seed)) {
			require.False(t, standby.hasIncompleteCopy)
			require.Len(t, standby.replicas, 1)
			require.True(t, isUsable(standby.replicas[0]))
			require.NotEqual(t, plan.getReader(int(standby.id)), standby.replicas[0])
		}
	}
}

func BenchmarkPlanReadersOfAMonth(b *testing.B) {
	const workerCount = 1_000
	extents := listDailyExtents(workerCount, 30, 2)
	for _, excluded := range [][]snapshot.WorkerID{nil, {7}} {
		b.Run(fmt.Sprint("excluded=", len(excluded)), func(b *testing.B) {
			for b.Loop() {
				planReaders(extents, workerCount, firstTestDay+29, excluded).listParts()
			}
		})
	}
	b.Run("first copies", func(b *testing.B) {
		for b.Loop() {
			listParts(extents)
		}
	})
}
