// Package weightbound bounds the weights of all keys by a list of only the heaviest ones.
//
// The weight of a key is its count, or its sum clamped to a uint64. The searches for leading keys, with or without groups, send
// such lists up a tree, shorten them on the way, and count exactly only the keys that the final list cannot exclude. Each search
// has its own encoding of a List and its own way to match entries. The package performs no I/O.
package weightbound

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/base/saturating"
)

// List bounds the weights of the keys in some records. It guarantees the following:
//
//  1. A key that has an entry weighs at most the entry's Excess plus Residual.
//  2. Any other key weighs at most Residual.
//
// The lists of disjoint sets of records merge by adding their residuals, and the excesses of the entries for the same keys. That keeps
// both guarantees, because a key that one of the lists lacks weighs at most that list's residual there. All additions must saturate.
//
// Removing an entry would break the second guarantee, so a list is shortened only by Deduct.
type List[T any] struct {
	Residual uint64
	Entries  []Entry[T]
}

// Entry bounds the weight of each key that Item stands for.
type Entry[T any] struct {
	// Item identifies one key, or all keys with one hash or hash prefix. It may carry other data, which this package only copies.
	Item T
	// Excess is at least 1.
	Excess uint64
}

// GetUpperBound returns the most that a key of e can weigh, in a list with the given residual.
func (e Entry[T]) GetUpperBound(residual uint64) uint64 { return saturating.Add(e.Excess, residual) }

// Deduct moves amount from every excess to the residual, and removes the entries whose excess is at most amount. The upper bounds of the
// remaining entries do not change, and the new residual covers the removed ones. The remaining entries keep their order.
func (l *List[T]) Deduct(amount uint64) {
	entries, count := l.Entries, 0
	for _, entry := range entries {
		// The loop has no branch, because which entries remain is unpredictable.
		_, isKept := bits.Sub64(amount, entry.Excess, 0)
		entries[count] = Entry[T]{entry.Item, entry.Excess - amount}
		count += int(isKept)
	}
	l.Entries, l.Residual = entries[:count], saturating.Add(l.Residual, amount)
}

// Shorten removes the entries whose excess is at most maxExcess, and as many of the smallest others as leave at most maxCount.
// It deducts only the largest removed excess, which is the least that keeps the guarantees. It may overwrite and replace *scratch.
func (l *List[T]) Shorten(maxExcess uint64, maxCount int, scratch *[]uint64) {
	if len(l.Entries) > maxCount {
		excesses := (*scratch)[:0]
		for index := range l.Entries {
			excesses = append(excesses, l.Entries[index].Excess)
		}
		*scratch, maxExcess = excesses, max(maxExcess, quickselect.Select(excesses, len(excesses)-maxCount-1))
	}
	if maxExcess == 0 {
		return
	}
	amount := uint64(0)
	for index := range l.Entries {
		if excess := l.Entries[index].Excess; excess <= maxExcess {
			amount = max(amount, excess)
		}
	}
	if amount > 0 {
		l.Deduct(amount)
	}
}
