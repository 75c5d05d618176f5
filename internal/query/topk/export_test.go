package topk

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// AddAbsentCandidates adds share times as many pseudorandom prefixes as the selection of r has. Equal seeds add the same ones first.
func (r *Request) AddAbsentCandidates(share float64, seed uint64) error {
	selection, err := decodeBuckets(r.Selection)
	for index := range int(share * float64(len(selection))) {
		selection = append(selection, newBucket(keyhash.Mix(int64(seed)+int64(index))>>(64-r.SelectionBits), 1))
	}
	slices.SortFunc(selection, func(a, b bucket) int { return cmp.Compare(a.Item.prefix, b.Item.prefix) })
	r.Selection = encodeBuckets(slices.Compact(selection))
	return err
}
