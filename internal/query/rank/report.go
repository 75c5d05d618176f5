package rank

import (
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/logbucket"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

// report answers a Request for a set of tasks. Every count in it is exact.
type report struct {
	// sections has one element for a SampleSize, whose bracket is unbounded, or one per bracket request.
	sections []Section
	pivots   []Position
}

// sortSamples sorts the samples and combines equal keys.
func (s *Section) sortSamples(isText bool) {
	if isText {
		slices.SortFunc(s.Samples, func(a, b Sample) int { return strings.Compare(string(a.Key), string(b.Key)) })
	} else {
		s.Samples = sortIntSamples(s.Samples)
	}
	distinct := s.Samples[:0]
	for _, sample := range s.Samples {
		if last := len(distinct) - 1; last >= 0 && distinct[last].Key == sample.Key {
			distinct[last].Weight += sample.Weight
		} else {
			distinct = append(distinct, sample)
		}
	}
	s.Samples = distinct
}

func sortIntSamples(samples []Sample) []Sample {
	order, sorted := make([]radix.Item, len(samples)), make([]Sample, len(samples))
	for index, sample := range samples {
		order[index] = radix.Item{Key: uint64(sample.Key.Int()) ^ 1<<63, Index: uint32(index)}
	}
	radix.Sort(order, make([]radix.Item, len(order)))
	for index, item := range order {
		sorted[index] = samples[item.Index]
	}
	return sorted
}

// downsample keeps about limit samples, evenly spaced by weight, or more if their stride would exceed maxStride.
func (s *Section) downsample(limit int, maxStride, seed uint64) {
	if len(s.Samples) <= limit {
		return
	}
	totalWeight := uint64(0)
	for _, sample := range s.Samples {
		totalWeight += sample.Weight
	}
	stride := min((totalWeight+uint64(limit)-1)/uint64(limit), maxStride)
	kept := s.Samples[:0]
	// The first key decorrelates the offsets of different aggregators.
	offset := (seed + xxh3.HashString(string(s.Samples[0].Key))) % stride
	for _, sample := range s.Samples {
		offset += sample.Weight
		if offset >= stride {
			kept = append(kept, Sample{Key: sample.Key, Weight: offset - offset%stride})
			offset %= stride
		}
	}
	s.Samples = kept
	s.Variance += GetStrideVariance(stride, totalWeight)
}

func (p Position) write(writer *wire.Writer) {
	writer.PutUint(p.Below)
	writer.PutUint(p.Equal)
}

func readPosition(reader *wire.Reader) Position {
	return Position{Below: reader.ReadUint(), Equal: reader.ReadUint()}
}

func (o *Operator) encode(result report) []byte {
	var writer wire.Writer
	for _, section := range result.sections {
		section.Low.write(&writer)
		section.High.write(&writer)
		writer.PutUint(uint64(math.Ceil(math.Sqrt(section.Variance))))
		if writer.PutBool(section.HasHistogram); section.HasHistogram {
			writer.PutUint(uint64(section.BucketShift))
		}
		writeSamples(&writer, section.Samples, o.IsText)
		writeBuckets(&writer, section.Buckets)
	}
	for _, position := range result.pivots {
		position.write(&writer)
	}
	return writer.Buffer
}

func (o *Operator) addEncoded(sum *report, encoded []byte) error {
	reader := wire.NewReader(encoded)
	for index := range sum.sections {
		section := &sum.sections[index]
		section.Low.Add(readPosition(reader))
		section.High.Add(readPosition(reader))
		deviation := float64(reader.ReadUint())
		section.Variance += deviation * deviation
		if reader.ReadBool() {
			section.HasHistogram, section.BucketShift = true, max(section.BucketShift, uint8(min(reader.ReadUint(), logbucket.Bits)))
		}
		section.Samples = appendSamples(section.Samples, reader, o.IsText)
		addBuckets(section.Buckets, reader)
	}
	for index := range sum.pivots {
		sum.pivots[index].Add(readPosition(reader))
	}
	return reader.Finish()
}

// writeBuckets stores each count that is not 0. A run of zeros is a 0 and its length, and a length of 0 ends the list.
func writeBuckets(writer *wire.Writer, counts []uint64) {
	zeroCount := 0
	for _, count := range counts {
		if count == 0 {
			zeroCount++
			continue
		}
		if zeroCount > 0 {
			writer.PutUint(0)
			writer.PutCount(zeroCount)
		}
		writer.PutUint(count)
		zeroCount = 0
	}
	writer.PutUint(0)
	writer.PutCount(0)
}

// addBuckets adds what writeBuckets wrote to counts.
func addBuckets(counts []uint64, reader *wire.Reader) {
	for {
		count, length := reader.ReadUint(), uint64(1)
		if count == 0 {
			if length = reader.ReadUint(); length == 0 {
				return
			}
		}
		if length > uint64(len(counts)) {
			reader.Fail()
			return
		}
		counts[0] += count
		counts = counts[length:]
	}
}

// writeSamples stores: count | keys | the weight of all samples, or 0 and each weight.
// Integer keys and separate weights are differences from the previous one.
func writeSamples(writer *wire.Writer, samples []Sample, isText bool) {
	writer.PutCount(len(samples))
	if len(samples) == 0 {
		return
	}
	previousNumber, commonWeight := int64(0), samples[0].Weight
	for _, sample := range samples {
		if isText {
			writer.PutString(string(sample.Key))
		} else {
			writer.PutInt(sample.Key.Int() - previousNumber)
			previousNumber = sample.Key.Int()
		}
		if sample.Weight != commonWeight {
			commonWeight = 0
		}
	}
	if writer.PutUint(commonWeight); commonWeight == 0 {
		previousWeight := uint64(0)
		for _, sample := range samples {
			writer.PutInt(int64(sample.Weight - previousWeight))
			previousWeight = sample.Weight
		}
	}
}

// appendSamples reads what writeSamples wrote. The keys share one allocation.
func appendSamples(samples []Sample, reader *wire.Reader, isText bool) []Sample {
	const intKeyBytes = 8
	count := reader.ReadCount()
	if count == 0 {
		return samples
	}
	buffer, keyEnds, number := make([]byte, 0, intKeyBytes*count), make([]int, count), int64(0)
	for index := range keyEnds {
		if isText {
			buffer = append(buffer, reader.ReadBytes()...)
		} else {
			number += reader.ReadInt()
			buffer = value.AppendIntKey(buffer, number)
		}
		keyEnds[index] = len(buffer)
	}
	keys, start, commonWeight := value.Key(buffer), 0, reader.ReadUint()
	weight, samples := commonWeight, slices.Grow(samples, count)
	for _, end := range keyEnds {
		if commonWeight == 0 {
			weight += uint64(reader.ReadInt())
		}
		samples, start = append(samples, Sample{Key: keys[start:end], Weight: weight}), end
	}
	return samples
}
