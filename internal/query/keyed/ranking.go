package keyed

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// Total is the exact count or sum of one key. A sum without any value is NULL.
type Total struct {
	Key     aggregate.GroupKey
	Sum     value.Int128
	IsValid bool
}

// Ranking selects leaders among totals, as a plan.TopK does within one partition.
type Ranking struct {
	// K is 0 if only MinTotal restricts the leaders.
	K             int  `cbor:"1,keyasint,omitempty"`
	NullSumsFirst bool `cbor:"2,keyasint,omitempty"`
	KeepsTies     bool `cbor:"3,keyasint,omitempty"`
	// PrefersLargestKey reverses the order of tied keys.
	PrefersLargestKey bool          `cbor:"4,keyasint,omitempty"`
	MinTotal          *value.Int128 `cbor:"5,keyasint,omitempty"`
}

// compareSums is negative if the sum of a ranks before that of b.
func (r *Ranking) compareSums(a, b *Total) int {
	switch {
	case a.IsValid == b.IsValid:
		return b.Sum.Compare(a.Sum)
	case b.IsValid == r.NullSumsFirst:
		return -1
	}
	return 1
}

func (r *Ranking) compareTotals(a, b Total) int {
	switch order := r.compareSums(&a, &b); {
	case order != 0:
		return order
	case r.PrefersLargestKey:
		return b.Key.Compare(a.Key)
	}
	return a.Key.Compare(b.Key)
}

// Leaders selects the leaders of a stream of totals, in memory proportional to their number. The zero Leaders is empty.
type Leaders struct {
	// totals[:sortedCount] are the leaders among the totals that preceded the others.
	totals      []Total
	sortedCount int
}

// Add offers a total whose key has not been offered before. It keeps total.Key.
func (l *Leaders) Add(ranking *Ranking, total Total) {
	if ranking.MinTotal != nil && (!total.IsValid || total.Sum.Compare(*ranking.MinTotal) < 0) {
		return
	}
	if ranking.K > 0 && l.sortedCount >= ranking.K {
		last := &l.totals[ranking.K-1]
		if order := ranking.compareSums(&total, last); order > 0 || order == 0 && !ranking.KeepsTies && ranking.compareTotals(total, *last) > 0 {
			return
		}
	}
	if l.totals = append(l.totals, total); ranking.K > 0 && len(l.totals) >= 2*max(ranking.K, l.sortedCount) {
		l.ListTotals(ranking)
	}
}

// ListTotals returns the leaders, best first.
func (l *Leaders) ListTotals(ranking *Ranking) []Total {
	slices.SortFunc(l.totals, ranking.compareTotals)
	if count := ranking.K; count > 0 && count < len(l.totals) {
		for ranking.KeepsTies && count < len(l.totals) && ranking.compareSums(&l.totals[count], &l.totals[count-1]) == 0 {
			count++
		}
		l.totals = l.totals[:count]
	}
	l.sortedCount = len(l.totals)
	return l.totals
}
