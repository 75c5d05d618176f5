package transfer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func newContents(size int) []byte {
	contents := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	return contents
}

func TestDownloadResumesAfterPowerLossAtAnyOffset(t *testing.T) {
	contents := newContents(4*syncBytes + 1234)
	for seed := range uint64(6) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfstest.NewMemory()
		var readBytes atomic.Int64
		read := func(_ context.Context, offset int64, size int) ([]byte, error) {
			readBytes.Add(int64(size))
			return contents[offset:][:size], nil
		}
		var survivor *vfstest.Memory
		writeCount, crashCount := 0, 2+random.IntN(len(contents)/ChunkBytes-2)
		disk.SetFaultHook(func(operation vfstest.Operation, _ string) error {
			if operation != vfstest.OperationWrite {
				return nil
			}
			if writeCount++; writeCount == crashCount {
				survivor = disk.Crash(random)
			}
			return nil
		})
		require.ErrorAs(t, Download(t.Context(), disk, "d/file", int64(len(contents)), read), new(*WriteError))
		require.NoError(t, Download(t.Context(), survivor, "d/file", int64(len(contents)), read))
		actual, err := survivor.Crash(nil).ReadFile("d/file")
		require.NoError(t, err)
		require.True(t, slices.Equal(contents, actual), "seed %d", seed)
		require.LessOrEqual(t, readBytes.Load(), int64(len(contents)+3*syncBytes+BufferBytes), "seed %d", seed)
	}
}

func TestDownloadKeepsItsProgressOnlyIfTheSourceFails(t *testing.T) {
	contents, disk, errSource := newContents(3*syncBytes+1), vfstest.NewMemory(), errors.New("source is down")
	size, failingOffset, lowestOffset := int64(len(contents)), int64(3*syncBytes), atomic.Int64{}
	read := func(_ context.Context, offset int64, size int) ([]byte, error) {
		if offset == failingOffset {
			return nil, errSource
		} else if offset < lowestOffset.Load() {
			return nil, errors.New("a durable chunk was read again")
		}
		return contents[offset:][:size], nil
	}
	require.ErrorIs(t, Download(t.Context(), disk, "file", size, read), errSource)
	failingOffset = -1
	lowestOffset.Store(syncBytes)
	require.NoError(t, Download(t.Context(), disk, "file", size, read))

	lowestOffset.Store(0)
	disk.SetCapacity(len(contents) + ChunkBytes)
	require.ErrorIs(t, Download(t.Context(), disk, "other", size, read), syscall.ENOSPC)
	require.Equal(t, len(contents), disk.GetUsedBytes())
}

// simulateLink sends chunks from targetCount throttles over one link, in virtual time.
// It returns the share of the time for which the link was busy, and the longest latency after the start.
func simulateLink(t *testing.T, chunkTime, roundTrip time.Duration, targetCount int, isQueryRunning, isUrgent bool) (utilization float64, maxLatency time.Duration) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const chunksPerReader = 20
		var mu sync.Mutex
		var readers sync.WaitGroup
		startTime, freeTime, throttles := time.Now(), time.Now(), make([]Throttle, targetCount)
		for index := range throttles {
			throttles[index].IsUrgent = isUrgent
		}
		read := func() (competitorCount int, err error) {
			mu.Lock()
			latency := max(time.Until(freeTime), 0) + chunkTime
			freeTime, maxLatency = time.Now().Add(latency), max(maxLatency, latency)
			mu.Unlock()
			time.Sleep(latency + roundTrip)
			if isQueryRunning {
				competitorCount = targetCount
			}
			return competitorCount, t.Context().Err()
		}
		for index := range targetCount * maxWindow {
			readers.Go(func() {
				time.Sleep(time.Duration(index)) // Readers that start at one instant would reach the link in a random order.
				for range chunksPerReader {
					_ = throttles[index%targetCount].Run(t.Context(), ChunkBytes, read) // Neither read nor the context fails.
				}
			})
		}
		readers.Wait()
		utilization = float64(chunkTime) * float64(targetCount*maxWindow*chunksPerReader) / float64(time.Since(startTime))
	})
	return utilization, maxLatency
}

func TestThrottleFillsAnIdleLinkAndYieldsToQueries(t *testing.T) {
	for _, chunkTime := range []time.Duration{200 * time.Microsecond, 21 * time.Millisecond} {
		for _, targetCount := range []int{1, 6} {
			utilization, maxLatency := simulateLink(t, chunkTime, 2*time.Millisecond, targetCount, false, false)
			require.Greater(t, utilization, 0.9, "%d targets, %s per chunk", targetCount, chunkTime)
			require.Less(t, maxLatency, 5*targetLatency, "%d targets, %s per chunk", targetCount, chunkTime)
			utilization, _ = simulateLink(t, chunkTime, 2*time.Millisecond, targetCount, true, false)
			require.Less(t, utilization, 1.1/yieldFactor, "%d targets, %s per chunk", targetCount, chunkTime)
		}
	}
}

func TestUrgentThrottleFillsTheLinkWithAShortQueueDuringQueries(t *testing.T) {
	const chunkTime = 2 * time.Millisecond
	for _, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		for _, targetCount := range []int{1, 6} {
			utilization, maxLatency := simulateLink(t, chunkTime, roundTrip, targetCount, true, true)
			require.Greater(t, utilization, 0.8, "%d targets, round trip %s", targetCount, roundTrip)
			require.Less(t, maxLatency, targetLatency*3/4, "%d targets, round trip %s", targetCount, roundTrip)
		}
	}
}

func TestSmallFilesPauseInProportionToTheirSize(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const fileCount, roundTrip = 100, 20 * time.Millisecond
		startTime, throttle := time.Now(), new(Throttle)
		for range fileCount {
			require.NoError(t, throttle.Run(t.Context(), ChunkBytes/64, func() (competitorCount int, err error) {
				time.Sleep(roundTrip)
				return 1, t.Context().Err()
			}))
		}
		require.Less(t, time.Since(startTime), fileCount*roundTrip*11/10)
	})
}

// findCheapestCost is the naive twin of FindCheapestCover. It tries every cut at a boundary of some piece.
func findCheapestCost(pieces []Piece, start, batchCount snapshot.Sequence) (best float64, isFound bool) {
	for end := start + 1; end <= batchCount; end++ {
		isBoundary := slices.ContainsFunc(pieces, func(piece Piece) bool { return piece.Start == end || piece.End == end })
		for _, piece := range pieces {
			if piece.Start > start || piece.End < end || !isBoundary && end != batchCount {
				continue
			}
			rest, isRestFound := findCheapestCost(pieces, end, batchCount)
			if cost := rest + piece.estimateCost(snapshot.Span{Start: start, End: end}) + 1; isRestFound && (!isFound || cost < best) {
				best, isFound = cost, true
			}
		}
	}
	return best, isFound || start == batchCount
}

func TestCoverIsTheCheapestAndExistsIfEveryBatchIsInSomePiece(t *testing.T) {
	const batchCount = 7
	for seed := range uint64(2_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		pieces := make([]Piece, random.IntN(7))
		for index := range pieces {
			start := snapshot.Sequence(max(0, random.IntN(batchCount+2)-2))
			span := snapshot.Span{Start: start, End: start + 1 + snapshot.Sequence(random.IntN(5))}
			pieces[index] = Piece{Span: span, ByteCount: random.Int64N(100), FetchCost: random.Int64N(100), IsSegment: random.IntN(3) > 0}
		}
		steps, isComplete := FindCheapestCover(pieces, batchCount)
		cost, end := 0.0, snapshot.Sequence(0)
		for _, step := range steps {
			piece := pieces[step.PieceIndex]
			require.True(t, step.Start == end && piece.Start <= step.Start && step.Start < step.End && step.End <= piece.End, "seed %d", seed)
			cost, end = cost+piece.estimateCost(step.Span)+1, step.End
		}
		expectedCost, isCoverable := findCheapestCost(pieces, 0, batchCount)
		require.Equal(t, isCoverable, isComplete, "seed %d", seed)
		require.Equal(t, isComplete, end == batchCount, "seed %d", seed)
		if isComplete {
			require.InDelta(t, expectedCost, cost, 1e-6, "seed %d", seed)
		} else {
			require.False(t, slices.ContainsFunc(pieces, func(piece Piece) bool { return piece.Start <= end && end < piece.End }), "seed %d", seed)
		}
	}
}
