package keyed

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// KeyTotal is the exact count or sum of one key.
type KeyTotal struct {
	Key aggregate.GroupKey
	aggregate.Total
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
func (r *Ranking) compareSums(a, b *KeyTotal) int {
	return a.CompareDescending(b.Total, r.NullSumsFirst)
}

func (r *Ranking) compareTotals(a, b KeyTotal) int {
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
	totals      []KeyTotal
	sortedCount int
}

// Add offers a total whose key has not been offered before. It keeps total.Key.
func (l *Leaders) Add(ranking *Ranking, total KeyTotal) {
	if ranking.MinTotal != nil && (!total.Valid || total.Sum.Compare(*ranking.MinTotal) < 0) {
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
func (l *Leaders) ListTotals(ranking *Ranking) []KeyTotal {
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
