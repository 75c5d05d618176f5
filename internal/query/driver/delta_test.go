package driver

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestColumnRoundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generators := map[string]func(index int) int64{
		"constant":  func(int) int64 { return -7 },
		"ascending": func(index int) int64 { return 1<<40 + 1000*int64(index) + random.Int64N(3) },
		"skewed":    func(int) int64 { return int64(random.Uint64()) >> random.IntN(64) },
		"uniform":   func(int) int64 { return int64(random.Uint64()) },
		"extreme":   func(int) int64 { return []int64{math.MinInt64, 0, math.MaxInt64}[random.IntN(3)] },
	}
	for name, generateValue := range generators {
		for _, count := range []int{0, 1, 2, 31, 32, 33, 100, valuesPerBlock, valuesPerBlock + 1, 3*valuesPerBlock - 1} {
			var values []int64
			for index := range count {
				values = append(values, generateValue(index))
			}
			var writer wire.Writer
			putColumn(&writer, values)
			reader := wire.NewReader(writer.Buffer)
			require.Equal(t, values, readColumn(reader), "%d %s values", count, name)
			require.NoError(t, reader.Finish())
		}
	}
}

// changeExtents returns extents after random removals, growth and replacements, with addedCount more.
func changeExtents(random *rand.Rand, extents []*snapshot.Extent, addedCount int) (changed []*snapshot.Extent) {
	generateExtent := func(id snapshot.ExtentID) *snapshot.Extent {
		extent := &snapshot.Extent{
			ID: id, BatchCount: snapshot.Sequence(random.Uint32()), RecordCount: random.Uint64() >> random.IntN(64),
			Retracted: []snapshot.Span{{End: 1}, {Start: 5, End: math.MaxUint32}}[:random.IntN(3)], MinTime: math.MaxInt64, MaxTime: math.MinInt64,
		}
		extent.Token = []snapshot.Token{snapshot.NoToken, 1, 1<<63 + 1, math.MaxUint64}[random.IntN(4)]
		if random.IntN(4) > 0 {
			extent.MinTime, extent.MaxTime = -random.Int64N(1<<50), random.Int64N(1<<50)
		}
		for range random.IntN(4) {
			extent.Replicas = append(extent.Replicas, snapshot.WorkerID(random.IntN(1000)))
		}
		return extent
	}
	id := snapshot.ExtentID(0)
	for _, extent := range extents {
		switch id = extent.ID; random.IntN(6) {
		case 0:
		case 1:
			changed = append(changed, generateExtent(id))
		case 2:
			grown := *extent
			grown.BatchCount, grown.RecordCount, grown.MaxTime = grown.BatchCount+1, grown.RecordCount+random.Uint64N(500), random.Int64N(1<<50)
			changed = append(changed, &grown)
		default:
			changed = append(changed, extent)
		}
	}
	for range addedCount {
		id += snapshot.ExtentID(1 + random.IntN(3))
		changed = append(changed, generateExtent(id))
	}
	return changed
}

func requireViewEquals(t *testing.T, expected []*snapshot.Extent, actual *view) {
	require.Len(t, actual.extents, len(expected))
	for index, extent := range expected {
		expectedView := newExtentView(extent)
		expectedView.retracted = append([]snapshot.Span(nil), extent.Retracted...)
		require.Equal(t, expectedView, actual.extents[index])
	}
}

func TestDeltaLeadsToNewerAndOlderViews(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var extents []*snapshot.Extent
	current := new(view)
	for range 40 {
		changed := changeExtents(random, extents, random.IntN(1<<random.IntN(12)))
		next, err := current.apply(NewViewDelta(extents, current.digest, changed))
		require.NoError(t, err)
		requireViewEquals(t, changed, next)
		previous, err := next.apply(NewViewDelta(changed, next.digest, extents))
		require.NoError(t, err)
		requireViewEquals(t, extents, previous)
		extents, current = changed, next
	}
}

func TestDamagedDeltaNeverGivesAnotherView(t *testing.T) {
	extents := changeExtents(rand.New(rand.NewPCG(1, 0)), nil, 100)
	delta := NewViewDelta(nil, 0, extents)
	for index := range delta.Changes {
		flipped := slices.Clone(delta.Changes)
		flipped[index] ^= 1 << (index % 8)
		for _, changes := range [][]byte{flipped, delta.Changes[:index]} {
			if result, err := new(view).apply(ViewDelta{Result: delta.Result, Changes: changes}); err == nil {
				requireViewEquals(t, extents, result)
			}
		}
	}
}

func TestViewEncodesATokenOncePerRunOfExtents(t *testing.T) {
	const workerCount, dayCount = 1_000, 35
	measureView := func(getToken func(day int) snapshot.Token) int {
		extents := make([]*snapshot.Extent, workerCount*dayCount)
		for index := range extents {
			extents[index] = &snapshot.Extent{ID: snapshot.ExtentID(index), Token: getToken(index / workerCount)}
		}
		return len(NewViewDelta(nil, 0, extents).Changes)
	}
	baseBytes := measureView(func(int) snapshot.Token { return snapshot.NoToken })
	dailyBytes := measureView(func(day int) snapshot.Token { return snapshot.Token(keyhash.Mix(int64(day + 1))) })
	t.Logf("a token per day adds %d bytes", dailyBytes-baseBytes)
	require.Less(t, dailyBytes, baseBytes+dayCount*16)
}
