package batch

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/crc32c"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

var testTable = &schema.Table{Name: "requests", Columns: []schema.Column{
	{ID: 1, Name: "ts", Type: value.Timestamp},
	{ID: 2, Name: "object_id", Type: value.Text},
	{ID: 3, Name: "response_bytes", Type: value.Bigint},
	{ID: 4, Name: "seconds", Type: value.Double},
}}

func generateBatch(random *rand.Rand, rowCount int) *Batch {
	generated := New(testTable)
	generated.RowCount = rowCount
	shift := random.UintN(65)
	for index := range generated.Vectors {
		vector := &generated.Vectors[index]
		for range rowCount {
			switch {
			case random.IntN(20) == 0:
				vector.AppendNull()
			case vector.Type == value.Text:
				vector.AppendText(fmt.Appendf(nil, "/images/%d.png", random.IntN(1000)))
			case vector.Type == value.Timestamp:
				vector.AppendNumber(1_700_000_000_000000 + random.Int64N(1_000000))
			case vector.Type == value.Double:
				vector.AppendNumber(value.EncodeDouble(math.Float64frombits(random.Uint64())))
			default:
				vector.AppendNumber(int64(random.Uint64() >> shift))
			}
		}
	}
	return generated
}

func TestDecodeInvertsEncode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 400 {
		expected := generateBatch(random, 1+random.IntN(3*frameRows))
		require.NoError(t, expected.Validate(testTable))
		decoded, err := Decode(Encode(expected))
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
		size, err := Measure(Encode(expected))
		require.NoError(t, err)
		require.Equal(t, Size{RowCount: expected.RowCount, MemoryBytes: expected.GetMemoryBytes()}, size)
	}
}

func TestDecodeDetectsEveryBitFlipAndTruncation(t *testing.T) {
	encoded := Encode(generateBatch(rand.New(rand.NewPCG(2, 2)), 20))
	for offset := range encoded {
		corrupted := slices.Clone(encoded)
		corrupted[offset] ^= 1 << (offset % 8)
		for _, input := range [][]byte{corrupted, encoded[:offset]} {
			_, err := Decode(input)
			require.Equal(t, errcode.InvalidInput, errcode.Get(err))
		}
	}
	encoded[len(magic)] = 9
	_, err := Measure(encoded)
	require.ErrorContains(t, err, "version 9")
}

func FuzzDecode(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 300 {
		encoded := Encode(generateBatch(random, random.IntN(10)))
		encoded[headerBytes+random.IntN(len(encoded)-headerBytes)] = byte(random.Uint32())
		f.Add(encoded[headerBytes:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		encoded := slices.Concat(Encode(&Batch{})[:headerBytes], body)
		binary.LittleEndian.PutUint32(encoded[checksumOffset:], crc32c.Compute(encoded[headerBytes:]))
		decoded, err := Decode(encoded)
		if err != nil {
			require.Contains(t, []errcode.Code{errcode.InvalidInput, errcode.TooLarge}, errcode.Get(err))
			return
		}
		again, err := Decode(Encode(decoded))
		require.NoError(t, err)
		require.Equal(t, decoded.ComputeDigest(), again.ComputeDigest())
	})
}

func TestValidateRefusesInvalidBatches(t *testing.T) {
	for message, vector := range map[string]Vector{
		"no column with ID 9":           {Column: 9, Type: value.Bigint, Numbers: []int64{1}},
		"has type text":                 {Column: 2, Type: value.Bigint, Numbers: []int64{1}},
		"has 2 rows":                    {Column: 3, Type: value.Bigint, Numbers: []int64{1, 2}},
		"holds a value":                 {Column: 3, Type: value.Bigint, Numbers: []int64{1}, NullRows: []uint32{0}},
		"out of range":                  {Column: 3, Type: value.Bigint, Numbers: []int64{0}, NullRows: []uint32{1}},
		"range of timestamptz":          {Column: 1, Type: value.Timestamp, Numbers: []int64{MaxTimestamp + 1}},
		"range of double precision":     {Column: 4, Type: value.Double, Numbers: []int64{math.MaxInt64 - 1}},
		"65537 bytes, the limit is 655": {Column: 2, Type: value.Text, TextEnds: []uint32{MaxTextBytes + 1}, TextBytes: make([]byte, MaxTextBytes+1)},
	} {
		require.ErrorContains(t, (&Batch{RowCount: 1, Vectors: []Vector{vector}}).Validate(testTable), message)
	}
	_, err := Decode(Encode(&Batch{RowCount: MaxRows + 1}))
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}

func TestSummaryIgnoresVectorOrderAndNulls(t *testing.T) {
	times := Vector{Column: 1, Type: value.Timestamp, Numbers: []int64{7, 0, 5}, NullRows: []uint32{1}}
	texts := Vector{Column: 2, Type: value.Text, TextEnds: []uint32{1, 1, 3}, TextBytes: []byte("abc")}
	nulls := Vector{Column: 3, Type: value.Bigint, Numbers: []int64{0, 0, 0}, NullRows: []uint32{0, 1, 2}}
	narrow := &Batch{RowCount: 3, Vectors: []Vector{times, texts}}
	wide := &Batch{RowCount: 3, Vectors: []Vector{nulls, texts, times}}
	require.Equal(t, narrow.ComputeDigest(), wide.ComputeDigest())
	require.Equal(t, uint64(2*8+3), wide.GetRawBytes())

	minTime, maxTime := wide.GetTimeRange(1)
	require.Equal(t, []int64{5, 7}, []int64{minTime, maxTime})
	minTime, maxTime = wide.GetTimeRange(3)
	require.Greater(t, minTime, maxTime)

	wide.Vectors[1].NullRows = []uint32{1}
	require.NotEqual(t, narrow.ComputeDigest(), wide.ComputeDigest(), "NULL differs from the empty text")
}

func BenchmarkEncoding(b *testing.B) {
	const rowCount = 10_000
	input := generateBatch(rand.New(rand.NewPCG(4, 4)), rowCount)
	encoded := Encode(input)
	for name, run := range map[string]func(){
		"Encode":        func() { Encode(input) },
		"Decode":        func() { _, _ = Decode(encoded) },
		"ComputeDigest": func() { input.ComputeDigest() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
		})
	}
}
