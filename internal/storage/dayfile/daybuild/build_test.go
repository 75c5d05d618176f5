package daybuild_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

var seedCount = flag.Uint64("seeds", 48, "number of random extents that are compared with a naive computation")

// generateBatches spreads the times of random batches over a day around the epoch, and gives some of them negative sizes and extreme times.
func generateBatches(random *rand.Rand, rowCount int) []*batch.Batch {
	batches := segmenttest.GenerateBatches(random, rowCount)
	sizeOffset, hasExtremeTimes := []int64{0, 0, -500, 1 << 58}[random.IntN(4)], random.IntN(4) == 0
	for _, each := range batches {
		for _, vector := range each.Vectors {
			for index, number := range vector.Numbers {
				switch {
				case slices.Contains(vector.NullRows, uint32(index)):
				case vector.Type == value.Timestamp && hasExtremeTimes && random.IntN(100) == 0:
					vector.Numbers[index] = []int64{math.MinInt64, math.MaxInt64 - 1, 400 * calendar.Day}[random.IntN(3)]
				case vector.Type == value.Timestamp:
					vector.Numbers[index] = number*calendar.Day/int64(500*rowCount) - 5*calendar.Hour
				case segmenttest.Columns[vector.Column-1].Name == "size":
					vector.Numbers[index] += sizeOffset
				}
			}
		}
	}
	return batches
}

func TestProjectionsEqualNaiveGrouping(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			batches := generateBatches(random, []int{0, 1, 60, 700, 700, 700, 2000, 7000}[seed%8])
			options := dayfiletest.DrawOptions(random)
			if options.Hasher.DroppedBits = uint8(31 * random.IntN(2)); seed%7 == 6 {
				options.Roles = nil
			}
			spans := listLiveSpans(len(batches), func() bool { return seed%3 == 0 && random.IntN(4) == 0 })
			checkFile(t, dayfiletest.Build(t, dayfiletest.BuildSegments(t, random, batches), spans, options), batches, options.Hasher)
		})
	}
}

// drawTypicalOptions returns options under which every kind of part exists.
func drawTypicalOptions(random *rand.Rand) daybuild.Options {
	for {
		if options := dayfiletest.DrawOptions(random); slices.Equal(slices.Sorted(maps.Values(options.Roles)), []dayfile.Role{
			dayfile.TimeRole, dayfile.MeasureRole, dayfile.MeasureRole, dayfile.KeyRole, dayfile.IdentifierRole, dayfile.ClusterRole, dayfile.DimensionRole,
		}) {
			return options
		}
	}
}

// Each attempt fails at a later write, and has segments with other boundaries and other options, as after a crash and a repair.
func TestBuildResumesAfterAnyFailedWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	batches, errFull := generateBatches(random, 600), errors.New("the disk is full")
	storage := new(dayfiletest.Storage)
	for failingWrite := 0; ; failingWrite += 1 + failingWrite/8 {
		writeCount, options := 0, drawTypicalOptions(random)
		storage.BeforeWrite = func() error {
			if writeCount++; writeCount > failingWrite {
				return errFull
			}
			return nil
		}
		options.TierBits = 1 + random.IntN(2)
		err := daybuild.Build(t.Context(), storage, dayfiletest.NewInput(dayfiletest.BuildSegments(t, random, batches), nil), options)
		if require.Zero(t, storage.ScratchFileCount); err == nil {
			break
		}
		require.ErrorIs(t, err, errFull)
		require.NotContains(t, storage.Parts, dayfile.ManifestPart)
	}
	file := dayfiletest.Open(t, storage)
	require.ElementsMatch(t, file.ListParts(), storage.WrittenParts, "a finished part was written again")
	checkFile(t, file, batches, keyhash.Hasher{})
}

func TestBuildReplacesOnlyMissingAndStaleParts(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	batches, options, storage := generateBatches(random, 600), drawTypicalOptions(random), new(dayfiletest.Storage)
	rebuild := func(input daybuild.Input) []int {
		storage.WrittenParts = nil
		require.NoError(t, daybuild.Build(t.Context(), storage, input, options))
		checkFile(t, dayfiletest.Open(t, storage), batches, keyhash.Hasher{})
		return storage.WrittenParts
	}
	input := dayfiletest.NewInput(dayfiletest.BuildSegments(t, random, batches), nil)
	allParts := rebuild(input)
	derivedParts := slices.DeleteFunc(slices.Clone(allParts), func(index int) bool { return index == dayfile.KeyDictionaryPart })
	for _, index := range allParts {
		delete(storage.Parts, index)
		expected := slices.Compact([]int{index, dayfile.ManifestPart})
		if index == dayfile.PlanPart {
			expected = derivedParts
		}
		require.Equal(t, expected, rebuild(dayfiletest.NewInput(dayfiletest.BuildSegments(t, random, batches), nil)))
	}
	input.Spans[0].End--
	require.Equal(t, derivedParts, rebuild(input))
}

func TestBuildStopsWhenItsContextEnds(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	input := dayfiletest.NewInput(dayfiletest.BuildSegments(t, random, generateBatches(random, 600)), nil)
	for writeCount := 0; writeCount < 60; writeCount += 7 {
		ctx, cancel := context.WithCancel(t.Context())
		remainingCount := writeCount
		storage := &dayfiletest.Storage{BeforeWrite: func() error {
			if remainingCount--; remainingCount < 0 {
				cancel()
			}
			return nil
		}}
		require.ErrorIs(t, daybuild.Build(ctx, storage, input, drawTypicalOptions(random)), context.Canceled)
		require.Zero(t, storage.ScratchFileCount)
		cancel()
	}
}

func TestFileRefusesPartsOfAnotherBuildAndDamagedPages(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	input := dayfiletest.NewInput(dayfiletest.BuildSegments(t, random, generateBatches(random, 600)), nil)
	storage, other := new(dayfiletest.Storage), new(dayfiletest.Storage)
	for _, each := range []*dayfiletest.Storage{storage, other} {
		require.NoError(t, daybuild.Build(t.Context(), each, input, drawTypicalOptions(random)))
	}
	require.NoError(t, dayfiletest.Open(t, storage).WriteReport(t.Context(), io.Discard))
	index := dayfiletest.Open(t, storage).Projections[0].Part
	storage.Parts[index][0] ^= 1
	require.ErrorIs(t, dayfiletest.Open(t, storage).WriteReport(t.Context(), io.Discard), pagefile.ErrCorrupt)
	storage.Parts[index] = other.Parts[index]
	require.ErrorContains(t, dayfiletest.Open(t, storage).WriteReport(t.Context(), io.Discard), "is not the one that its manifest lists")
}
