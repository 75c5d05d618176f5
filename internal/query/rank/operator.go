package rank

import (
	"math"

	"github.com/shardstat/shardstat/internal/model/value"
)

// Request is one round's question to every task.
type Request struct {
	// SampleSize, if not 0, asks each task for its value count and that many samples.
	SampleSize int     `cbor:"1,keyasint,omitempty"`
	Probes     []Probe `cbor:"2,keyasint,omitempty"`
	// Pivots are ascending keys whose positions are requested.
	Pivots []value.Key `cbor:"3,keyasint,omitempty"`
	// MergeLimit, if not 0, is the least length to which aggregators reduce a sample with a stride above 1.
	MergeLimit int    `cbor:"4,keyasint,omitempty"`
	Seed       uint64 `cbor:"5,keyasint,omitempty"`
}

// Probe asks for the positions of a bracket's bounds, and for every Stride-th value between them.
type Probe struct {
	_         struct{} `cbor:",toarray"`
	Low, High value.Value
	Stride    uint64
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

// maxStrideGrowth limits the stride of a merged sample to a multiple of its probe's. With MergeLimit
// alone, an aggregator that holds the whole bracket would return a sample far coarser than requested.
const maxStrideGrowth = 4

// Merge combines the reports of disjoint sets of tasks.
func (o *Operator) Merge(reports [][]byte) ([]byte, error) {
	merged, err := o.merge(reports)
	if o.MergeLimit > 0 {
		for index := range merged.sections {
			if o.SampleSize > 0 {
				merged.sections[index].downsample(o.MergeLimit, math.MaxUint64, o.Seed)
			} else if stride := o.Probes[index].Stride; stride > 1 {
				merged.sections[index].downsample(o.MergeLimit, maxStrideGrowth*stride, o.Seed)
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
		merged.sections[index].sortSamples(o.IsText)
	}
	return merged, nil
}
