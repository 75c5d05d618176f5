package topk

import (
	"math"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// Group is a key with its exact total.
type Group struct {
	Key   value.Value
	Total aggregate.Total
}

// Order ranks groups: by total descending, then by key, with the NULL key last.
type Order struct {
	// LargestKeyFirst breaks ties toward the largest key instead of the smallest.
	LargestKeyFirst bool `cbor:"1,keyasint,omitempty"`
	// NullSumsFirst ranks NULL sums first instead of last.
	NullSumsFirst bool `cbor:"2,keyasint,omitempty"`
}

func (o Order) compareKeys(a, b value.Key) int {
	if o.LargestKeyFirst {
		a, b = b, a
	}
	return strings.Compare(string(a), string(b))
}

func (o Order) compareGroups(a, b Group) int {
	if order := a.Total.CompareDescending(b.Total, o.NullSumsFirst); order != 0 {
		return order
	}
	if a.Key.Valid && b.Key.Valid {
		return o.compareKeys(a.Key.Key, b.Key.Key)
	}
	return value.Compare(a.Key, b.Key)
}

// selectBest sorts groups and returns the first k distinct ones.
func (o Order) selectBest(groups []Group, k int) []Group {
	slices.SortFunc(groups, o.compareGroups)
	groups = slices.Compact(groups)
	return groups[:min(k, len(groups))]
}

// getWeight returns the weight that another key needs to rank before total.
func (o Order) getWeight(total aggregate.Total) uint64 {
	if !total.Valid && o.NullSumsFirst {
		return math.MaxUint64
	}
	return total.Sum.Clamp()
}
