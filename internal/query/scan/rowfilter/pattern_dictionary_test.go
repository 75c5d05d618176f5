package rowfilter

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// failingSource fails its reads while remainingCount is negative.
type failingSource struct {
	*bytes.Reader
	remainingCount atomic.Int64
}

func (s *failingSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if s.remainingCount.Add(-1) < 0 {
		return 0, errors.New("injected read failure")
	}
	return s.Reader.ReadAt(buffer, offset)
}

// slimExtent is a dictionary, and slim segments that have from half of its texts down to one in 300.
type slimExtent struct {
	texts      []string
	encoded    []byte
	source     *failingSource
	dictionary *segment.DictionaryFile
	segments   []*segment.Segment
	// segmentTexts has the ascending texts of each segment.
	segmentTexts [][]string
	naivePattern string
	naiveMatches map[string]bool
}

func newSlimExtent(t *testing.T) *slimExtent {
	const textCount, chunkSize = 16_000, 9_000
	random, e := rand.New(rand.NewPCG(1, 7)), new(slimExtent)
	for index := range textCount {
		directory, extension := []string{"img", "video", "api"}[index/1500%3], []string{".jpg", ".mp4", ".ts", "", "?s=1"}[index/3000%3+random.IntN(3)]
		if index%100 == 0 {
			extension = strings.ToUpper(extension)
		}
		e.texts = append(e.texts, fmt.Sprintf("/%02d/%s/%x%s", index/4500, directory, random.Uint64(), extension))
	}
	slices.Sort(e.texts)
	e.encoded = segmenttest.Encode(t, func(output *pagefile.Writer) error {
		writer := segment.NewDictionaryWriter(t.Context(), output)
		writer.BeginDictionary(segment.DictionaryOptions{Name: 1, Type: value.Text, ChunkSize: chunkSize, HasPatternIndexes: true})
		for _, text := range e.texts {
			writer.AddKey([]byte(text))
		}
		writer.Finish()
		return nil
	})
	e.reopenDictionary(t, 1<<30)
	for _, divisor := range []int{2, 14, 14, 40, 300} {
		records, texts := &batch.Batch{Vectors: []batch.Vector{{Column: 1, Type: value.Text}}}, []string(nil)
		for _, text := range e.texts {
			if random.IntN(divisor) == 0 {
				records.Vectors[0].AppendText([]byte(text))
				records.RowCount, texts = records.RowCount+1, append(texts, text)
			}
		}
		original := segmenttest.Build(t, []*batch.Batch{records}, segment.Options{Layout: schema.Layout{KeyColumn: 1}})
		file, err := pagefile.OpenBytes(segmenttest.Encode(t, func(output *pagefile.Writer) error {
			return segment.WriteSlim(t.Context(), output, original, e.dictionary)
		}), nil, nil)
		require.NoError(t, err)
		slim, err := segment.OpenWithDictionary(file, nil, func(*pagecache.Access) (*segment.DictionaryFile, error) { return e.dictionary, nil })
		require.NoError(t, err)
		e.segments, e.segmentTexts = append(e.segments, slim), append(e.segmentTexts, texts)
	}
	return e
}

func (e *slimExtent) reopenDictionary(t *testing.T, cacheBytes int64) {
	e.source = &failingSource{Reader: bytes.NewReader(e.encoded)}
	e.source.remainingCount.Store(1 << 60)
	file, err := pagefile.Open(pagefile.Config{Source: e.source, Size: int64(len(e.encoded)), Owner: pagecache.New(cacheBytes).NewOwner()}, nil)
	require.NoError(t, err)
	e.dictionary, err = segment.OpenDictionaryFile(file, nil)
	require.NoError(t, err)
}

// listNaiveMatches keeps the results of the regular expression, which is slow under the race detector.
func (e *slimExtent) listNaiveMatches(texts []string, predicate *plan.Predicate) (matches []bool) {
	if e.naivePattern != predicate.Pattern {
		pattern := scantest.CompileNaivePattern(*predicate)
		e.naivePattern, e.naiveMatches = predicate.Pattern, map[string]bool{}
		for _, text := range e.texts {
			e.naiveMatches[text] = pattern.MatchString(text)
		}
	}
	for _, text := range texts {
		matches = append(matches, e.naiveMatches[text] == (predicate.Operator == plan.Like))
	}
	return matches
}

// matchDictionary evaluates predicate as a scan of the day file does.
func (e *slimExtent) matchDictionary(t *testing.T, access *pagecache.Access, predicate *plan.Predicate) (matches []bool, err error) {
	defer segment.RecoverReadError(&err)
	for _, chunk := range e.dictionary.OpenDictionary(1, access).Chunks {
		matcher := LoadDictionaryMatcher(chunk, predicate)
		matcher.EvaluateAllGroups(t.Context())
		for code := range uint32(chunk.Column.DistinctCount) {
			matches = append(matches, matcher.Matches.GetBit(code) != 0)
		}
	}
	return matches, nil
}

// checkSegments evaluates predicate on the first segmentCount segments in parallel.
func (e *slimExtent) checkSegments(t *testing.T, access *pagecache.Access, predicate *plan.Predicate, segmentCount int) {
	matches := make([][]bool, segmentCount)
	scan.RunParallel(t.Context(), segmentCount, segmentCount, func(index int) {
		column := e.segments[index].WithAccess(access).GetColumn(1)
		matcher, reader := NewPatternMatcher(column, predicate), column.NewTextReader()
		for code := range uint32(column.DistinctCount) {
			if !matcher.IsDecided() {
				matcher.MaybeEvaluateGroup(code/segment.TextGroupSize, segment.TextGroupSize)
			}
			matches[index] = append(matches[index], matcher.MatchCode(&reader, code))
		}
	})
	for index := range matches {
		require.True(t, slices.Equal(e.listNaiveMatches(e.segmentTexts[index], predicate), matches[index]), "segment %d, predicate %+v", index, predicate)
	}
}

func TestPatternOnSlimSegmentsAndTheirDictionary(t *testing.T) {
	t.Parallel()
	e := newSlimExtent(t)
	t.Run("equals a regular expression", func(t *testing.T) {
		for index, pattern := range []string{"%.mp4", "%/video/%", "%/api/%a_c%", "%?s=%", "%/img/%.ts", "%absent%",
			`^/0[12]/(img|api)/`, `(?i)\.(mp4|ts)$`, `(?i)\?s=|\.jpg`, `/video/[0-7]+[a-f].*\.mp4`, `\d{9}`} {
			// A cache of one byte keeps no matcher. Both operators share a query, and the dictionary is evaluated before or after the segments.
			e.reopenDictionary(t, []int64{1 << 30, 1 << 30, 1}[index%3])
			access := pagecache.NewAccess()
			for position, operator := range []plan.Operator{plan.Like, plan.NotLike} {
				predicate := &plan.Predicate{Operator: operator, Pattern: pattern, IsRegexp: pattern[0] != '%'}
				if (index+position)%2 == 0 {
					e.checkSegments(t, access, predicate, len(e.segments))
				}
				matches, err := e.matchDictionary(t, access, predicate)
				require.NoError(t, err)
				require.True(t, slices.Equal(e.listNaiveMatches(e.texts, predicate), matches), "predicate %+v", predicate)
				e.checkSegments(t, access, predicate, len(e.segments))
			}
		}
	})
	t.Run("of a union equals its members", e.checkUnions)
	t.Run("reads each text once per query", func(t *testing.T) {
		e.reopenDictionary(t, 1<<30)
		predicate := &plan.Predicate{Operator: plan.Like, Pattern: "%b.%4"}
		for range 2 {
			access := pagecache.NewAccess()
			_, err := e.matchDictionary(t, access, predicate)
			require.NoError(t, err)
			require.Greater(t, access.TakeDiskBytes(), int64(len(e.encoded)/2))
			e.checkSegments(t, access, predicate, len(e.segments))
			require.Zero(t, access.TakeDiskBytes())
		}
	})
	t.Run("is exact after any failed read", func(t *testing.T) {
		for _, pattern := range []string{"%/video/%", "%/api/%a%"} {
			predicate, err := &plan.Predicate{Operator: plan.Like, Pattern: pattern}, error(nil)
			for readCount := int64(0); readCount == 0 || err != nil; readCount++ {
				e.reopenDictionary(t, 1<<30)
				access := pagecache.NewAccess()
				e.source.remainingCount.Store(readCount)
				_, err = e.matchDictionary(t, access, predicate)
				require.True(t, err != nil || readCount > 2)
				e.source.remainingCount.Store(1 << 60)
				e.checkSegments(t, access, predicate, 2)
				matches, repeatError := e.matchDictionary(t, access, predicate)
				require.NoError(t, repeatError)
				require.True(t, slices.Equal(e.listNaiveMatches(e.texts, predicate), matches), "pattern %q after %d reads", pattern, readCount)
			}
		}
	})
}
