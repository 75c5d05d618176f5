package rank

import (
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/value"
	"github.com/shardstat/shardstat/internal/wire"
)

// Request is one round's question to every task.
type Request struct {
	// SampleSize, if not 0, asks each task for its value count and that many samples.
	SampleSize int     `cbor:"1,keyasint,omitempty"`
	Probes     []Probe `cbor:"2,keyasint,omitempty"`
	// Pivots are ascending keys whose positions are requested.
	Pivots []value.Key `cbor:"3,keyasint,omitempty"`
	// MergeLimit, if not 0, is the length to which aggregators reduce a sample with a stride above 1.
	MergeLimit int    `cbor:"4,keyasint,omitempty"`
	Seed       uint64 `cbor:"5,keyasint,omitempty"`
}

// Probe asks for the positions of a bracket's bounds, and for every Stride-th value between them.
type Probe struct {
	_         struct{} `cbor:",toarray"`
	Low, High value.Value
	Stride    uint64
}

// report answers a Request for a set of tasks. Every count in it is exact.
type report struct {
	// sections has one element for a SampleSize, whose bracket is unbounded, or one per probe.
	sections []section
	pivots   []Position
}

type section struct {
	low, high Position
	// samples ascend strictly. They are all the values of the bracket if variance is 0.
	samples []Sample
	// variance estimates the squared error of a rank read from samples.
	variance float64
}

// Operator produces and merges the reports that answer one Request.
type Operator struct {
	Request
	IsText bool
}

// Report answers the request for one task. taskSeed decorrelates the tasks' samples.
func (o *Operator) Report(source Source, taskSeed uint64) []byte {
	var result report
	seed := o.Seed ^ taskSeed
	if o.SampleSize > 0 {
		count, samples := source.CountValues(), source.SampleAll(o.SampleSize, seed)
		whole := section{high: Position{Below: count}, samples: samples}
		if count > uint64(o.SampleSize) {
			// The binomial error of the draw adds to that of the stride.
			stride := count / uint64(o.SampleSize)
			whole.variance = float64(count)*float64(stride)/(4*Oversampling) + sumStrideVariances(source, stride+1, count)
		}
		result.sections = append(result.sections, whole)
	}
	for _, probe := range o.Probes {
		low, high, samples := source.SampleBetween(Bracket{probe.Low, probe.High}, probe.Stride, seed)
		next := section{low: low, high: high, samples: samples}
		if probe.Stride > 1 {
			next.variance = sumStrideVariances(source, probe.Stride, high.Below-low.Below-low.Equal)
		}
		result.sections = append(result.sections, next)
	}
	if len(o.Pivots) > 0 {
		result.pivots = source.CountAround(o.Pivots)
	}
	return o.encode(result)
}

// getStrideVariance bounds the variance of a rank read from every stride-th of count sorted values.
func getStrideVariance(stride uint64, count float64) float64 {
	return float64(stride) * min(float64(stride)/4, count)
}

// sumStrideVariances is getStrideVariance for count values that are spread over the runs of source.
func sumStrideVariances(source Source, stride, count uint64) float64 {
	share, variance := float64(count)/float64(max(source.CountValues(), 1)), 0.0
	for _, runSize := range source.ListRunSizes() {
		variance += getStrideVariance(stride, share*float64(runSize))
	}
	return variance
}

// Merge combines the reports of disjoint sets of tasks.
func (o *Operator) Merge(reports [][]byte) ([]byte, error) {
	merged, err := o.merge(reports)
	if o.MergeLimit > 0 {
		for index := range merged.sections {
			if o.SampleSize > 0 || o.Probes[index].Stride > 1 {
				merged.sections[index].downsample(o.MergeLimit, o.Seed)
			}
		}
	}
	return o.encode(merged), err
}

func (o *Operator) merge(reports [][]byte) (report, error) {
	merged := report{sections: make([]section, len(o.Probes)+min(o.SampleSize, 1)), pivots: make([]Position, len(o.Pivots))}
	for _, encoded := range reports {
		if err := o.addEncoded(&merged, encoded); err != nil {
			return merged, err
		}
	}
	for index := range merged.sections {
		merged.sections[index].sortSamples()
	}
	return merged, nil
}

// sortSamples sorts the samples and combines equal keys.
func (s *section) sortSamples() {
	slices.SortFunc(s.samples, func(a, b Sample) int { return strings.Compare(string(a.Key), string(b.Key)) })
	distinct := s.samples[:0]
	for _, sample := range s.samples {
		if last := len(distinct) - 1; last >= 0 && distinct[last].Key == sample.Key {
			distinct[last].Weight += sample.Weight
		} else {
			distinct = append(distinct, sample)
		}
	}
	s.samples = distinct
}

// downsample keeps about limit samples, evenly spaced by weight.
func (s *section) downsample(limit int, seed uint64) {
	if len(s.samples) <= limit {
		return
	}
	totalWeight := uint64(0)
	for _, sample := range s.samples {
		totalWeight += sample.Weight
	}
	stride := (totalWeight + uint64(limit) - 1) / uint64(limit)
	kept := s.samples[:0]
	// The first key decorrelates the offsets of different aggregators.
	offset := (seed + xxh3.HashString(string(s.samples[0].Key))) % stride
	for _, sample := range s.samples {
		offset += sample.Weight
		if offset >= stride {
			kept = append(kept, Sample{Key: sample.Key, Weight: offset - offset%stride})
			offset %= stride
		}
	}
	s.samples = kept
	s.variance += getStrideVariance(stride, float64(totalWeight))
}

// encode stores integer keys as differences, and each weight as the difference from the previous one.
func (o *Operator) encode(result report) []byte {
	var writer wire.Writer
	writePosition := func(position Position) {
		writer.PutUint(position.Below)
		writer.PutUint(position.Equal)
	}
	for _, section := range result.sections {
		writePosition(section.low)
		writePosition(section.high)
		writer.PutUint(uint64(math.Ceil(math.Sqrt(section.variance))))
		writer.PutCount(len(section.samples))
		var previousNumber int64
		var previousWeight uint64
		for _, sample := range section.samples {
			if o.IsText {
				writer.PutString(string(sample.Key))
			} else {
				writer.PutInt(sample.Key.Int() - previousNumber)
				previousNumber = sample.Key.Int()
			}
			writer.PutInt(int64(sample.Weight - previousWeight))
			previousWeight = sample.Weight
		}
	}
	for _, position := range result.pivots {
		writePosition(position)
	}
	return writer.Buffer
}

func (o *Operator) addEncoded(sum *report, encoded []byte) error {
	reader := wire.NewReader(encoded)
	readPosition := func() Position { return Position{Below: reader.ReadUint(), Equal: reader.ReadUint()} }
	for index := range sum.sections {
		section := &sum.sections[index]
		section.low.Add(readPosition())
		section.high.Add(readPosition())
		deviation := float64(reader.ReadUint())
		section.variance += deviation * deviation
		var number int64
		var sample Sample
		for range reader.ReadCount() {
			if o.IsText {
				sample.Key = value.Key(reader.ReadBytes())
			} else {
				number += reader.ReadInt()
				sample.Key = value.NewIntKey(number)
			}
			sample.Weight += uint64(reader.ReadInt())
			section.samples = append(section.samples, sample)
		}
	}
	for index := range sum.pivots {
		sum.pivots[index].Add(readPosition())
	}
	return reader.Finish()
}
