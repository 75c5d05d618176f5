package store

import (
	"cmp"
	"errors"
	"slices"
	"sort"
)

// A crash can leave a new segment file beside the logs or segment files that it was
// to replace, and an interrupted repair leaves files with the boundaries of another worker.

// verifyReplacements returns the candidates without those that overlap another file and fail a full verification.
// The other file is removed in their favor, and may hold the only intact bytes. Few files overlap, so a start stays short.
func (c *contents) verifyReplacements(candidates []*part) (intact []*part, err error) {
	for _, p := range candidates {
		hasOverlap := c.countMissing(p.Span) < countBatches(p.Span) ||
			slices.ContainsFunc(candidates, func(other *part) bool { return other != p && overlaps(other.Span, p.Span) })
		if hasOverlap {
			verifyErr := verifyPages(p.file, p.getID(), nil)
			if verifyErr == nil && p.dictionary != nil {
				verifyErr = verifyPages(p.dictionary.file, p.dictionary.id, nil)
			}
			if verifyErr != nil {
				err = errors.Join(err, verifyErr)
				continue
			}
		}
		intact = append(intact, p)
	}
	return intact, err
}

// selection is a set of disjoint parts, as a linked list from the last.
type selection struct {
	last     *part
	previous *selection
	// score is, in order of importance: the batches that have no other source, all batches, and minus the number of parts.
	score [3]int
}

// chooseParts returns the best disjoint candidates, in ascending order, for contents that have no parts yet.
// This is weighted interval scheduling: taking the longest file first could leave a gap that others would have filled.
func (c *contents) chooseParts(candidates []*part) (chosen []*part) {
	candidates = slices.SortedFunc(slices.Values(candidates), func(a, b *part) int { return cmp.Compare(a.End, b.End) })
	// best[count] is the best selection among the first count candidates.
	best := []*selection{{}}
	for count, p := range candidates {
		previous := best[sort.Search(count, func(index int) bool { return candidates[index].End > p.Start })]
		extended := &selection{last: p, previous: previous, score: [3]int{
			previous.score[0] + c.countMissing(p.Span), previous.score[1] + countBatches(p.Span), previous.score[2] - 1,
		}}
		if slices.Compare(extended.score[:], best[count].score[:]) <= 0 {
			extended = best[count]
		}
		best = append(best, extended)
	}
	for link := best[len(candidates)]; link.last != nil; link = link.previous {
		chosen = append(chosen, link.last)
	}
	slices.Reverse(chosen)
	return chosen
}
