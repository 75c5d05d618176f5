package summaryscan

import (
	"sort"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// maxInterpolatedStrides is the largest page, in strides, whose samples are interpolated between its bounds
// instead of read. Samples only choose the next pivots, and the error stays near that of the stride itself.
const maxInterpolatedStrides = 2

// histogram searches a summary.Histogram.
type histogram struct{ summary.Histogram }

// findPosition reads at most one page.
func (h histogram) findPosition(pivot int64) (rank.Position, error) {
	pageIndex := sort.Search(len(h.Pages), func(index int) bool { return h.Pages[index].Last >= pivot })
	if pageIndex == len(h.Pages) {
		return rank.Position{Below: h.CountValues()}, nil
	}
	position := rank.Position{Below: h.Pages[pageIndex].StartRank}
	if pivot < h.Pages[pageIndex].First {
		return position, nil
	}
	values, err := h.ReadValues(pageIndex)
	if err != nil {
		return position, err
	}
	index := sort.Search(len(values), func(index int) bool { return values[index].Value >= pivot })
	if index > 0 {
		position.Below = values[index-1].EndRank
	}
	if values[index].Value == pivot {
		position.Equal = values[index].EndRank - position.Below
	}
	return position, nil
}

// readBracket samples the values whose ranks within the bracket, from 0, are offset plus a multiple of the stride.
func (h histogram) readBracket(request rank.BracketRequest, offset uint64) (section rank.Section, err error) {
	if section.High.Below = h.CountValues(); request.Bracket.High.Valid {
		section.High, err = h.findPosition(request.Bracket.High.Key.Int())
	}
	if request.Bracket.Low.Valid && err == nil {
		section.Low, err = h.findPosition(request.Bracket.Low.Key.Int())
	}
	start, end := section.Low.Below+section.Low.Equal, section.High.Below
	if request.Stride > 0 && start < end && err == nil {
		section.Variance = rank.GetStrideVariance(request.Stride, end-start)
		section.Samples, err = h.sampleRanks(start, end, request.Stride, offset)
	}
	if request.BucketWidth > 0 && start < end && err == nil {
		section.Buckets, err = h.countBuckets(request, start, end)
	}
	return section, err
}

// findPage returns the page of the value that has valueRank values before it.
func (h histogram) findPage(valueRank uint64) int {
	return sort.Search(len(h.Pages), func(index int) bool { return h.Pages[index].EndRank > valueRank })
}

func (h histogram) sampleRanks(start, end, stride, offset uint64) (samples []rank.Sample, err error) {
	for next := start + offset; next < end && err == nil; {
		pageIndex := h.findPage(next)
		page, values := h.Pages[pageIndex], []summary.RankedValue(nil)
		// An interpolated value must lie inside the bracket, and a stride of 1 asks for the values themselves.
		if stride > 1 && start <= page.StartRank && page.EndRank <= end && page.EndRank-page.StartRank <= maxInterpolatedStrides*stride {
			values = []summary.RankedValue{{Value: interpolate(page, next), EndRank: next + 1}}
		} else {
			values, err = h.ReadValues(pageIndex)
		}
		for _, each := range values {
			if valueEnd := min(each.EndRank, end); next < valueEnd {
				weight := (valueEnd - next + stride - 1) / stride * stride
				samples, next = append(samples, rank.Sample{Key: value.NewIntKey(each.Value), Weight: weight}), next+weight
			}
		}
	}
	return samples, err
}

// countBuckets counts the values with the ranks [start, end), which are the values inside the requested bracket.
func (h histogram) countBuckets(request rank.BracketRequest, start, end uint64) (buckets []uint64, err error) {
	buckets = make([]uint64, request.CountBuckets())
	first, _ := request.Bracket.GetNumberBounds()
	getBucket := func(number int64) uint64 { return uint64(number-first) / request.BucketWidth }
	for pageIndex := h.findPage(start); start < end && err == nil; pageIndex++ {
		page := h.Pages[pageIndex]
		values := []summary.RankedValue{{Value: page.Last, EndRank: page.EndRank}}
		if page.StartRank < start || page.EndRank > end || getBucket(page.First) != getBucket(page.Last) {
			values, err = h.ReadValues(pageIndex)
		}
		for _, each := range values {
			if start < each.EndRank && each.EndRank <= end {
				buckets[getBucket(each.Value)] += each.EndRank - start
				start = each.EndRank
			}
		}
	}
	return buckets, err
}

// interpolate estimates the value of a page that has valueRank values before it.
func interpolate(page summary.HistogramPage, valueRank uint64) int64 {
	span := uint64(page.Last - page.First)
	share := float64(valueRank-page.StartRank) / float64(page.EndRank-page.StartRank)
	return page.First + int64(min(uint64(share*float64(span)), span))
}
