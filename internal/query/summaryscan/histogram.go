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

// histogramSection is the result of rank.Source.SampleBetween for one histogram.
type histogramSection struct {
	low, high rank.Position
	samples   []rank.Sample
}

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

// sampleBetween takes the values of bracket whose ranks within it, from 0, are offset plus a multiple of stride.
func (h histogram) sampleBetween(bracket rank.Bracket, stride, offset uint64) (section histogramSection, err error) {
	if section.high.Below = h.CountValues(); bracket.High.Valid {
		section.high, err = h.findPosition(bracket.High.Key.Int())
	}
	if bracket.Low.Valid && err == nil {
		section.low, err = h.findPosition(bracket.Low.Key.Int())
	}
	start, end := section.low.Below+section.low.Equal, section.high.Below
	for next := start + offset; next < end && err == nil; {
		pageIndex := sort.Search(len(h.Pages), func(index int) bool { return h.Pages[index].EndRank > next })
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
				section.samples, next = append(section.samples, rank.Sample{Key: value.NewIntKey(each.Value), Weight: weight}), next+weight
			}
		}
	}
	return section, err
}

// interpolate estimates the value of a page that has valueRank values before it.
func interpolate(page summary.HistogramPage, valueRank uint64) int64 {
	span := uint64(page.Last - page.First)
	share := float64(valueRank-page.StartRank) / float64(page.EndRank-page.StartRank)
	return page.First + int64(min(uint64(share*float64(span)), span))
}
