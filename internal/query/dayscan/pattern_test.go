package dayscan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestIndexedPatternBecomesTheRangesOfItsTexts(t *testing.T) {
	// A run of /img/ crosses each boundary of the chunks, and only the first chunk has /old/.
	const textCount, chunkSize, directorySize = 9000, 3100, 250
	texts := make([]string, textCount)
	for code := range texts {
		directory := []string{"img", "video", "video"}[code/directorySize%3]
		if code/directorySize == 1 {
			directory = "old"
		}
		texts[code] = fmt.Sprintf("/customer%05d/%s/%08d.jpg", code/directorySize, directory, code)
	}
	file, err := pagefile.OpenBytes(segmenttest.Encode(t, func(output *pagefile.Writer) error {
		writer := segment.NewDictionaryWriter(t.Context(), output)
		writer.BeginDictionary(segment.DictionaryOptions{Name: 1, Type: value.Text, ChunkSize: chunkSize, HasPatternIndexes: true})
		for _, text := range texts {
			writer.AddKey([]byte(text))
		}
		writer.Finish()
		return nil
	}), nil, nil)
	require.NoError(t, err)
	dictionaries, err := segment.OpenDictionaryFile(file, nil)
	require.NoError(t, err)
	dictionary := &dayfile.Dictionary{Dictionary: dictionaries.OpenDictionary(1, nil)}
	source := &dayfile.Source{ID: 1, Type: value.Text, Role: dayfile.KeyRole, DistinctCount: textCount, HasNulls: true}
	for _, infix := range []string{"/img/", "/video/", "/old/", "/img/00003"} {
		for _, operator := range []plan.Operator{plan.Like, plan.NotLike} {
			filter := resolvePattern(t.Context(), dictionary, source, &plan.Predicate{Operator: operator, Pattern: "%" + infix + "%"}, new(Task))
			var expected []Range
			for code, text := range texts {
				if strings.Contains(text, infix) == (operator == plan.Like) {
					expected = append(expected, Range{Min: int64(code), Max: int64(code)})
				}
			}
			require.Equal(t, NewRangeSet(expected), filter.values, "infix %q, operator %d", infix, operator)
			require.False(t, filter.matchesNull)
		}
	}
}

func TestCountRunsEqualsTheNumberOfListedRuns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		set := make(bitpack.Set, random.IntN(5))
		for index := range set {
			set[index] = []uint64{0, 1, 1 << 63, math.MaxUint64, random.Uint64()}[random.IntN(5)]
		}
		require.Len(t, appendRuns(nil, set, 0), countRuns(set), "set %x", set)
	}
}
