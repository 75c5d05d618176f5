package topk

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Kind selects what a task reports.
type Kind uint8

// The kinds of request.
const (
	// Buckets reports the largest weight per hash prefix, and sends no key.
	Buckets Kind = iota
	// Keys reports keys with their totals.
	Keys
	// FirstKeys reports the first MergeLimit keys after After, in tie-break order.
	FirstKeys
	// NullSums reports the nullsums.Page after After, with at most TaskLimit keys of a task and MergeLimit of several. It has no header.
	NullSums
)

// Request is one round's question to every task. Its answer is a pure function
// of the task's records, and is valid for any division of the records into tasks.
type Request struct {
	Kind Kind `cbor:"1,keyasint,omitempty"`
	// Range restricts the keys by hash. Its bounds are bucket boundaries.
	Range keyhash.Range `cbor:"2,keyasint"`
	// Selection, if not empty, is a bucket list with SelectionBits bits per prefix
	// that restricts the keys further.
	Selection     []byte `cbor:"3,keyasint,omitempty"`
	SelectionBits uint8  `cbor:"4,keyasint,omitempty"`
	// BucketBits is the length of the reported prefixes.
	BucketBits uint8 `cbor:"5,keyasint,omitempty"`

	// The next three fields shorten a report by raising its residual; 0 disables each.
	// TaskLimit is the number of keys that a task reports at most.
	TaskLimit int `cbor:"6,keyasint,omitempty"`
	// MergeLimit is the length of any report at most.
	MergeLimit int `cbor:"7,keyasint,omitempty"`
	// ResidualRate is the residual that a task's report may have per unit of its
	// Summary.Weight. Aggregators get a little more; see getAllowedResidual.
	ResidualRate float32 `cbor:"8,keyasint,omitempty"`

	// MinUpperBound drops smaller buckets from a report that covers every task.
	MinUpperBound uint64 `cbor:"9,keyasint,omitempty"`
	// K, if not 0, keeps only the best K groups of a report that covers every task.
	K     int   `cbor:"10,keyasint,omitempty"`
	Order Order `cbor:"11,keyasint,omitzero"`

	// After restricts FirstKeys and NullSums.
	After value.Value `cbor:"12,keyasint,omitzero"`
	// SkipsNullSums makes a task omit the keys for which it has no value.
	SkipsNullSums bool `cbor:"13,keyasint,omitempty"`

	// Rank goes with TaskLimit. See Source.FindResidual.
	Rank int `cbor:"14,keyasint,omitempty"`
	// MinResidual goes with MergeLimit. It is the residual that a task's report may have in any case.
	MinResidual uint64 `cbor:"15,keyasint,omitempty"`
	// FinalLimit, if not 0, keeps at most that many of the largest buckets of a report that covers every task.
	FinalLimit int `cbor:"16,keyasint,omitempty"`
	// ExactLimit overrides TaskLimit for a task with at most that many matching
	// records, which lists all of its keys, and MergeLimit for a report without a residual.
	ExactLimit int `cbor:"20,keyasint,omitempty"`
	// KeepsRankMargin makes an aggregator shorten its report as far as the excess at Rank stays well above the residual.
	KeepsRankMargin bool `cbor:"21,keyasint,omitempty"`
	// MeasuresOverlap makes the first merge of tasks' reports set header.sharedResidual.
	MeasuresOverlap bool `cbor:"22,keyasint,omitempty"`
	// CompressesQuickly trades the size of a list of texts for the time to encode and decode it. See journal/ranking-tail.md.
	CompressesQuickly bool `cbor:"260,keyasint,omitempty"`
	// IsProbe asks one task only whether its selection is flat, and for its summary. With Scale, it asks every task whether it declines.
	IsProbe bool `cbor:"280,keyasint,omitempty"`
	// MaxRecordCount, if not 0, makes a task with more matching records report no bucket and the largest residual.
	MaxRecordCount uint64 `cbor:"281,keyasint,omitempty"`
	// Scale, if it is set, defines the hashes of a request for buckets or keys. The request has no residual, and totals are counts.
	Scale KeyScale `cbor:"282,keyasint,omitzero"`
}

// IsDivisible reports whether the request may be split by hash range, which
// requires that its reports have no residual.
func (r *Request) IsDivisible() bool {
	return r.TaskLimit == 0 && r.MergeLimit == 0 && r.ResidualRate == 0
}

// getMergeLimit returns the maximum length of a report that has the given residual so far, or 0 if there is none.
func (r *Request) getMergeLimit(residual uint64) int {
	if residual == 0 {
		return max(r.MergeLimit, r.ExactLimit)
	}
	return r.MergeLimit
}

// Divide returns count requests whose ranges partition r.Range.
func (r *Request) Divide(count int) ([]Request, error) {
	var selection []bucket
	if len(r.Selection) > 0 {
		var err error
		if selection, err = decodeBuckets(r.Selection); err != nil {
			return nil, err
		}
	}
	pieces := make([]Request, count)
	for index := range pieces {
		piece := *r
		piece.Range = keyhash.Range{Start: r.getBoundary(index, count), End: r.getBoundary(index+1, count)}
		if len(r.Selection) > 0 {
			piece.Selection = encodeBuckets(clipSelection(selection, r.SelectionBits, piece.Range))
		}
		pieces[index] = piece
	}
	return pieces, nil
}

// ShareFinalLimit prepares for Divide(pieceCount). The limit applies to every Finalize of a piece, also to one that joins its parts.
func (r *Request) ShareFinalLimit(pieceCount int) {
	// Hashes are uniform, so the margins cover all but a rare piece, which then only raises the residual.
	const factor, margin = 2, 32
	if r.FinalLimit > 0 {
		r.FinalLimit = min(r.FinalLimit, factor*r.FinalLimit/pieceCount+margin)
	}
}

// getBoundary returns the first hash of piece index out of count.
func (r *Request) getBoundary(index, count int) keyhash.Hash {
	bitCount := uint8(keyhash.Bits)
	if r.Kind == Buckets {
		bitCount = r.BucketBits
	}
	high, low := bits.Mul64(getPrefix(r.Range.End-r.Range.Start, bitCount), uint64(index))
	offset, _ := bits.Div64(high, low, uint64(count))
	return r.Range.Start + getPrefixStart(offset, bitCount)
}

// clipSelection returns the buckets that intersect hashes.
func clipSelection(selection []bucket, bitCount uint8, hashes keyhash.Range) []bucket {
	start := sort.Search(len(selection), func(i int) bool { return getPrefixStart(selection[i].Item.prefix+1, bitCount) > hashes.Start })
	selection = selection[start:]
	end := sort.Search(len(selection), func(i int) bool { return getPrefixStart(selection[i].Item.prefix, bitCount) >= hashes.End })
	return selection[:end]
}

// appendRanges appends the hash ranges that the request reads.
func (r *Request) appendRanges(ranges []keyhash.Range) ([]keyhash.Range, error) {
	if r.Range.Start == r.Range.End {
		return ranges, nil
	}
	if len(r.Selection) == 0 {
		return append(ranges, r.Range), nil
	}
	err := mergeBucketLists([][]byte{r.Selection}, 0, func(selection bucketRun) {
		if cap(ranges)-len(ranges) < selection.countBuckets() {
			ranges = slices.Grow(ranges, max(len(ranges)+selection.countBuckets(), len(r.Selection)/selectedBucketBytes))
		}
		for _, prefix := range selection.prefixes {
			start, end := max(r.Range.Start, getPrefixStart(prefix, r.SelectionBits)), min(r.Range.End, getPrefixStart(prefix+1, r.SelectionBits))
			if start < end {
				ranges = append(ranges, keyhash.Range{Start: start, End: end})
			}
		}
	})
	return ranges, err
}

// getAllowedResidual returns the residual that ResidualRate grants to a report.
// Each level of the tree adds 30% to the rate. Spent on one merged report, that
// small part removes most keys that only one of its tasks listed.
func (r *Request) getAllowedResidual(head header) uint64 {
	const growthPerLevel, maxDepth = 0.3, 3
	rate := float64(r.ResidualRate) * (1 + growthPerLevel*float64(min(head.depth, maxDepth)))
	return uint64(min(rate*float64(head.summary.Weight), math.MaxInt64))
}
