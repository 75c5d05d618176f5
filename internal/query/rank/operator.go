package rank

import (
	"math"

	"github.com/shardstat/shardstat/internal/model/value"
)

// Request is one round's question to every task.
type Request struct {
	// SampleSize, if not 0, asks each task for its value count and that many samples. There are then no Brackets.
	SampleSize int              `cbor:"1,keyasint,omitempty"`
	Brackets   []BracketRequest `cbor:"2,keyasint,omitempty"`
	// Pivots are ascending keys whose positions are requested.
	Pivots []value.Key `cbor:"3,keyasint,omitempty"`
	// MergeLimit, if not 0, is the least length to which aggregators reduce a sample with a stride above 1.
	MergeLimit int    `cbor:"4,keyasint,omitempty"`
	Seed       uint64 `cbor:"5,keyasint,omitempty"`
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
		result.sections = []Section{source.SampleAll(o.SampleSize, seed)}
	} else if len(o.Brackets) > 0 {
		result.sections = source.ReadBrackets(o.Brackets, seed)
	}
	for index := range result.sections {
		section := &result.sections[index]
		// Shortening a sample that is only slightly too long is not worth the added error.
		if section.sortSamples(o.IsText); o.SampleSize > 0 && len(section.Samples) > o.SampleSize*3/2 {
			section.downsample(o.SampleSize, math.MaxUint64, seed)
		}
	}
	if len(o.Pivots) > 0 {
		result.pivots = source.CountAround(o.Pivots)
	}
	return o.encode(result)
}

// maxStrideGrowth limits the stride of a merged sample to a multiple of the requested stride. With MergeLimit
// alone, an aggregator that holds the whole bracket would return a sample far coarser than requested.
const maxStrideGrowth = 4

// Merge combines the reports of disjoint sets of tasks.
func (o *Operator) Merge(reports [][]byte) ([]byte, error) {
	merged, err := o.merge(reports)
	if o.MergeLimit > 0 {
		for index := range merged.sections {
			if o.SampleSize > 0 {
				merged.sections[index].downsample(o.MergeLimit, math.MaxUint64, o.Seed)
			} else if stride := o.Brackets[index].Stride; stride > 1 {
				merged.sections[index].downsample(o.MergeLimit, maxStrideGrowth*stride, o.Seed)
			}
		}
	}
	return o.encode(merged), err
}

func (o *Operator) merge(reports [][]byte) (report, error) {
	merged := report{sections: make([]Section, len(o.Brackets)+min(o.SampleSize, 1)), pivots: make([]Position, len(o.Pivots))}
	for index := range o.Brackets {
		merged.sections[index].Buckets = make([]uint64, o.Brackets[index].CountBuckets())
	}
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
