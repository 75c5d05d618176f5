// Package segmenttest generates random batches and segments for property tests.
package segmenttest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Columns are the columns of the generated batches. Columns[i].ID is i+1.
var Columns = []schema.Column{
	{ID: 1, Name: "ts", Type: value.Timestamp},
	{ID: 2, Name: "object", Type: value.Bigint},
	{ID: 3, Name: "url", Type: value.Text},
	{ID: 4, Name: "size", Type: value.Bigint},
	{ID: 5, Name: "customer", Type: value.Text},
	{ID: 6, Name: "extreme", Type: value.Bigint},
	{ID: 7, Name: "latency", Type: value.Double},
}

// Row holds one value for each of Columns.
type Row []value.Value

// GenerateBatches returns rowCount rows in batches of random sizes. The key
// distribution, the share of NULLs and the set of missing vectors are random too.
func GenerateBatches(random *rand.Rand, rowCount int) []*batch.Batch {
	source := generator{
		random:    random,
		keyCount:  []float64{3, 100, 1e4, 1e6}[random.IntN(4)],
		isUniform: random.IntN(3) == 0,
		nullShare: []float64{0, 0, 0.01, 0.4}[random.IntN(4)],
	}
	maxBatchRows := 1 + rowCount/(1+random.IntN(20))
	batches := []*batch.Batch{source.generateBatch(0)}
	for remaining := rowCount; remaining > 0; {
		batchRows := min(random.IntN(maxBatchRows+1), remaining)
		batches = append(batches, source.generateBatch(batchRows))
		remaining -= batchRows
	}
	return batches
}

type generator struct {
	random    *rand.Rand
	keyCount  float64
	isUniform bool
	nullShare float64
	time      int64
}

func (g *generator) generateBatch(rowCount int) *batch.Batch {
	result := batch.New(&schema.Table{Columns: Columns})
	result.RowCount = rowCount
	for range rowCount {
		g.time += g.random.Int64N(1000)
		for index := range result.Vectors {
			if g.random.Float64() < g.nullShare {
				result.Vectors[index].AppendNull()
			} else {
				g.appendValue(&result.Vectors[index])
			}
		}
	}
	if g.nullShare > 0 && g.random.IntN(4) == 0 {
		index := g.random.IntN(len(result.Vectors))
		result.Vectors = slices.Delete(result.Vectors, index, index+1)
	}
	return result
}

func (g *generator) drawKey() int64 {
	if g.isUniform {
		return g.random.Int64N(int64(g.keyCount))
	}
	return int64(math.Pow(g.keyCount, g.random.Float64()))
}

func (g *generator) appendValue(vector *batch.Vector) {
	switch Columns[vector.Column-1].Name {
	case "ts":
		isLate := g.random.IntN(50) == 0
		if isLate {
			vector.AppendNumber(g.random.Int64N(g.time + 1))
		} else {
			vector.AppendNumber(g.time)
		}
	case "object":
		vector.AppendNumber(keyhash.Unmix(keyhash.Mix(g.drawKey()) ^ 0x5bd1e995<<20))
	case "url":
		key := int(g.drawKey())
		text := fmt.Sprintf("/é/%s%x%s", strings.Repeat("dir/", key%5), key/3, strings.Repeat("\x00", key%3))
		vector.AppendText([]byte(text[:len(text)*min(key, 1)]))
	case "size":
		vector.AppendNumber(int64(math.Exp(6 + 2*g.random.NormFloat64())))
	case "customer":
		vector.AppendText(fmt.Appendf(nil, "c%d", int(math.Pow(60, g.random.Float64()))))
	case "extreme":
		vector.AppendNumber([]int64{math.MinInt64, math.MaxInt64, math.MaxInt64, -1, 0, 1, 7}[g.random.IntN(7)])
	default:
		vector.AppendNumber(value.EncodeDouble(g.random.NormFloat64()))
	}
}

// ListRows returns the rows of batches.
func ListRows(batches []*batch.Batch) []Row {
	var rows []Row
	for _, source := range batches {
		start := len(rows)
		for range source.RowCount {
			rows = append(rows, make(Row, len(Columns)))
		}
		for _, vector := range source.Vectors {
			for index, row := range rows[start:] {
				if vector.Type == value.Text {
					row[vector.Column-1] = value.New(value.Key(vector.GetText(index)))
				} else {
					row[vector.Column-1] = value.NewInt(vector.Numbers[index])
				}
			}
			for _, index := range vector.NullRows {
				rows[start+int(index)][vector.Column-1] = value.Value{}
			}
		}
	}
	return rows
}

// Encode returns the file that write fills.
func Encode(t testing.TB, write func(*pagefile.Writer) error) []byte {
	data, err := pagefile.Encode(nil, write)
	require.NoError(t, err)
	return data
}

// Open returns the segment in data, which it reads in place.
func Open(t testing.TB, data []byte) *segment.Segment {
	file, err := pagefile.OpenBytes(data, nil, nil)
	require.NoError(t, err)
	opened, err := segment.Open(file, nil)
	require.NoError(t, err)
	return opened
}

// Build returns the in-memory segment of batches.
func Build(t testing.TB, batches []*batch.Batch, options segment.Options) *segment.Segment {
	return Open(t, Encode(t, func(output *pagefile.Writer) error { return segment.Build(t.Context(), output, batches, options) }))
}

// Merge returns the in-memory segment of inputs.
func Merge(t testing.TB, inputs []segment.Slice, options segment.Options) *segment.Segment {
	return Open(t, Encode(t, func(output *pagefile.Writer) error { return segment.Merge(t.Context(), output, inputs, options) }))
}

// EncodeDictionary returns a dictionary file with the texts that sources have in the column id.
func EncodeDictionary(t testing.TB, id schema.ColumnID, chunkSize int, sources ...*segment.Segment) *segment.DictionaryFile {
	var columns []*segment.Column
	for _, source := range sources {
		columns = append(columns, source.GetColumn(id))
	}
	file, err := pagefile.OpenBytes(Encode(t, func(output *pagefile.Writer) error {
		writer := segment.NewDictionaryWriter(t.Context(), output)
		writer.BeginDictionary(segment.DictionaryOptions{Name: uint32(id), Type: value.Text, ChunkSize: chunkSize})
		segment.MergeValues(t.Context(), columns, writer.AddKey, func(int) {})
		writer.Finish()
		return nil
	}), nil, nil)
	require.NoError(t, err)
	dictionary, err := segment.OpenDictionaryFile(file, nil)
	require.NoError(t, err)
	return dictionary
}

// MakeSlim returns source without the texts that dictionary has, or source itself if it has none of those.
func MakeSlim(t testing.TB, source *segment.Segment, dictionary *segment.DictionaryFile) *segment.Segment {
	if source.FindSlimmableColumn(dictionary) == 0 {
		return source
	}
	file, err := pagefile.OpenBytes(Encode(t, func(output *pagefile.Writer) error { return segment.WriteSlim(t.Context(), output, source, dictionary) }), nil, nil)
	require.NoError(t, err)
	slim, err := segment.OpenWithDictionary(file, nil, func(*pagecache.Access) (*segment.DictionaryFile, error) { return dictionary, nil })
	require.NoError(t, err)
	return slim
}

// DrawOptions returns any row order. Its key and cluster columns are automatic, typical, or any of Columns.
func DrawOptions(random *rand.Rand) segment.Options {
	options := segment.Options{Layout: schema.Layout{Order: schema.RowOrder(random.IntN(4))}, Parallelism: random.IntN(3)}
	switch layout := &options.Layout; random.IntN(3) {
	case 0:
		layout.KeyColumn, layout.ClusterColumn = schema.ColumnID(2+random.IntN(2)), 5
	case 1:
		layout.KeyColumn, layout.ClusterColumn = schema.ColumnID(random.IntN(len(Columns)+2)), schema.ColumnID(random.IntN(len(Columns)+2))
	}
	return options
}

// BuildSegment returns the segment of batches, from a random tree of builds and merges with random options.
func BuildSegment(t testing.TB, random *rand.Rand, batches []*batch.Batch) *segment.Segment {
	if random.IntN(3) > 0 {
		return Build(t, batches, DrawOptions(random))
	}
	// The first input has batches that the merge must leave out.
	split := random.IntN(len(batches) + 1)
	first := BuildSegment(t, random, batches[:split+random.IntN(2)*random.IntN(len(batches)-split+1)])
	return Merge(t, []segment.Slice{{Segment: first, EndBatch: split}, BuildSegment(t, random, batches[split:]).SliceAll()}, DrawOptions(random))
}

// ReadRows returns the rows of source in stored order, with a value for each of columns, and the batch index of each row.
func ReadRows(source *segment.Segment, columns []schema.Column) (rows []Row, batchIndexes []uint32) {
	for pageIndex := range source.CountPages() {
		batchIndexes = source.AppendBatchIndexes(batchIndexes, pageIndex)
	}
	for range batchIndexes {
		rows = append(rows, make(Row, len(columns)))
	}
	for columnIndex, definition := range columns {
		column := source.GetColumn(definition.ID)
		for row, code := range column.Codes.AppendAll(nil) {
			if code != column.GetNullCode() {
				rows[row][columnIndex] = value.New(column.GetKey(code))
			}
		}
	}
	return rows, batchIndexes
}

// BuildSlices divides batches among segments, and returns slices that cover most
// of them, with the rows of those slices. Some slices cut their segment or have gaps, and some segments are slim.
func BuildSlices(t testing.TB, random *rand.Rand, batches []*batch.Batch) (result []segment.Slice, rows []Row) {
	defer func() { maybeMakeSlim(t, result) }()
	for len(batches) > 0 {
		batchCount := 1 + random.IntN(len(batches))
		slice := segment.Slice{Segment: BuildSegment(t, random, batches[:batchCount]), EndBatch: batchCount}
		if random.IntN(3) == 0 {
			slice.StartBatch = random.IntN(batchCount/2 + 1)
			slice.EndBatch -= random.IntN(batchCount/2 + 1)
		}
		slice = maybeAddGaps(slice)
		result = append(result, slice)
		for index := range batchCount {
			if slice.HasBatch(index) {
				rows = append(rows, ListRows(batches[index:index+1])...)
			}
		}
		batches = batches[batchCount:]
	}
	return result, rows
}

// maybeAddGaps omits every second batch of some slices. It depends on the row count, as maybeMakeSlim does.
func maybeAddGaps(slice segment.Slice) segment.Slice {
	if slice.EndBatch-slice.StartBatch < 3 || slice.Segment.CountRows()%4 != 1 {
		return slice
	}
	var parts []segment.Slice
	for index := slice.StartBatch; index < slice.EndBatch; index += 2 {
		parts = append(parts, segment.Slice{Segment: slice.Segment, StartBatch: index, EndBatch: index + 1})
	}
	return segment.JoinSlices(parts)
}

// maybeMakeSlim depends on the row counts, so that it leaves the caller's random numbers as they are.
func maybeMakeSlim(t testing.TB, built []segment.Slice) {
	const urlColumn, chunkSize = 3, 1000
	var sources []*segment.Segment
	for _, slice := range built {
		sources = append(sources, slice.Segment)
	}
	dictionary := EncodeDictionary(t, urlColumn, chunkSize, sources...)
	for index, source := range sources {
		if source.CountRows()%3 == 0 {
			built[index].Segment = MakeSlim(t, source, dictionary)
		}
	}
}
