package topk

import (
	"sync"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
)

// KeyFormat states how the keys of one column are hashed and encoded.
type KeyFormat struct {
	Hasher keyhash.Hasher
	IsText bool
}

func (f KeyFormat) hashKey(key value.Key) keyhash.Hash {
	if f.IsText {
		return f.Hasher.HashText([]byte(key))
	}
	return f.Hasher.HashInt(key.Int())
}

// Operator produces and merges the reports that answer one Request.
type Operator struct {
	Request
	Format KeyFormat
	// Memory, if set, covers the lists of keys. Their number is planned, but a key may have 64 KiB.
	Memory *memory.Allowance
}

// rangeBufferPool spares each column of a refinement an allocation of 16 bytes per survivor.
var rangeBufferPool = sync.Pool{New: func() any { return new([]keyhash.Range) }}

// Report answers the request for one task.
func (o *Operator) Report(source Source) ([]byte, error) {
	if o.Kind == NullSums {
		return o.reportNullSums(source)
	}
	if report, isDeclined := o.maybeDecline(source); isDeclined {
		return report, nil
	}
	buffer := rangeBufferPool.Get().(*[]keyhash.Range)
	defer rangeBufferPool.Put(buffer)
	ranges, err := o.appendRanges((*buffer)[:0])
	if *buffer = ranges; err != nil {
		return nil, err
	}
	if o.Scale.IsSet() {
		return o.reportScaled(source, ranges)
	}
	var head header
	if o.TaskLimit > 0 {
		head.residual = o.findTaskResidual(source)
	}
	head.summary = source.GetSummary()
	head.residual = max(head.residual, o.MinResidual, o.getAllowedResidual(head))
	switch o.Kind {
	case Buckets:
		return o.reportBuckets(func(visit func([]Entry)) { source.ScanBounds(ranges, head.residual, visit) }, head), nil
	case Keys:
		return o.reportKeys(source, ranges, head)
	default:
		return o.reportFirstKeys(source, head)
	}
}

// findTaskResidual applies TaskLimit and ExactLimit.
func (o *Operator) findTaskResidual(source Source) uint64 {
	isExact := func() bool { return o.ExactLimit > 0 && source.GetSummary().RecordCount <= uint64(o.ExactLimit) }
	// The search for a residual may show that the filter keeps fewer records than the source had estimated.
	if !isExact() {
		if residual := source.FindResidual(o.TaskLimit, o.Rank); !isExact() {
			return residual
		}
	}
	return 0
}

// Merge combines the reports of disjoint sets of tasks.
func (o *Operator) Merge(reports [][]byte) ([]byte, error) {
	if o.Kind == NullSums {
		page, err := o.mergePages(reports)
		return encodePage(page), err
	}
	if o.Kind == Buckets {
		head, buckets, err := o.mergeBuckets(reports, false)
		return head.encodeReport(encodeBuckets(buckets)), err
	}
	head, entries, err := o.mergeKeys(reports)
	return o.encodeKeyReport(head, o.encodeKeys(entries)), err
}

// Split merges reports, and returns one report for each request of Divide(count).
func (o *Operator) Split(reports [][]byte, count int) ([][]byte, error) {
	head, lists, err := openReports(reports)
	if err != nil {
		return nil, err
	}
	if o.Kind == Buckets {
		return o.splitBuckets(head, lists, count)
	}
	return o.splitKeys(head, lists, count)
}

// Finalize merges reports that together cover every task, and keeps only what
// the search needs. Finalized reports of disjoint hash ranges combine by Finalize again.
func (o *Operator) Finalize(reports [][]byte) ([]byte, error) {
	if o.Kind == Buckets {
		head, buckets, err := o.mergeBuckets(reports, true)
		return head.encodeReport(encodeBuckets(buckets)), err
	}
	head, entries, err := o.mergeKeys(reports)
	return o.encodeKeyReport(head, o.encodeKeys(o.keepBestKeys(entries))), err
}
