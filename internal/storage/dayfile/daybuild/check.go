package daybuild

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// ErrMismatch reports that a build has computed something that differs from the segments. No part has it.
var ErrMismatch = errors.New("the day file differs from the segments")

// expectedTotals is what the projections must add up to, beside Manifest.RecordCount.
type expectedTotals struct {
	// sums holds those of the measures that have sums. They come from the segments' metadata, where a segment is covered whole.
	sums         map[schema.ColumnID]int64
	outlierCount int64
	// tiers holds those of the identifier whose part is being built.
	tiers []dayfile.Tier
}

// checker summarizes cells in ways that grouping and sorting them does not change.
type checker struct {
	*builder
	described        dayfile.Projection
	groupColumnCount int
	// fingerprint is the sum, over all cells, of a hash of the group times each additive aggregate. It shows a record in a wrong group.
	fingerprint uint64
	// totals holds the sum of each additive aggregate, and of each value times its count.
	totals []int64
}

func (b *builder) newChecker(described dayfile.Projection, groupColumnCount int) *checker {
	return &checker{builder: b, described: described, groupColumnCount: groupColumnCount, totals: make([]int64, len(described.Columns))}
}

func isAdditive(column dayfile.Column) bool {
	return dayfile.CountKind <= column.Kind && column.Kind <= dayfile.PositiveSumKind
}

func (c *checker) addFingerprint(batch cellBatch) {
	// The cells of a projection without aggregates are never combined, so they count as they are. Maximums have no such invariant.
	hasDistinctCells := c.groupColumnCount == len(c.described.Columns)
	if !hasDistinctCells && !slices.ContainsFunc(c.described.Columns, isAdditive) {
		return
	}
	const multiplier = 0x1e3779b97f4a7c15
	buffer := intpack.TakeBuffer()
	defer intpack.ReleaseBuffers(buffer)
	hashes := buffer[:copy(buffer[:], batch.ReadColumn(0))]
	for column := 1; column < c.groupColumnCount; column++ {
		for index, number := range batch.ReadColumn(column)[:len(hashes)] {
			hashes[index] = hashes[index]*multiplier + number
		}
	}
	for index, hash := range hashes {
		if hashes[index] = int64(keyhash.Mix(hash) | 1); hasDistinctCells {
			c.fingerprint += uint64(hashes[index])
		}
	}
	for column, described := range c.described.Columns {
		if isAdditive(described) {
			c.fingerprint += uint64(multiplyVectors(hashes, batch.ReadColumn(column))) * uint64(2*column+1)
		}
	}
}

func multiplyVectors(a, b []int64) (product int64) {
	for index, number := range b[:len(a)] {
		product += a[index] * number
	}
	return product
}

// addPage takes a page that has been encoded and decoded again.
func (c *checker) addPage(page cellBatch) {
	c.addFingerprint(page)
	buffer := intpack.TakeBuffer()
	defer intpack.ReleaseBuffers(buffer)
	for column, described := range c.described.Columns {
		var terms []int64
		if isAdditive(described) {
			terms = page.ReadColumn(column)
		} else if described.Kind == dayfile.ValueKind && c.FindSource(described.Source).HasSums {
			terms = c.findDerivation(c.described, dayfile.Column{Kind: dayfile.SumKind, Source: described.Source})(page, buffer)
		}
		for _, term := range terms {
			c.totals[column] += term
		}
	}
}

// compare checks the pages that c has received against the cells that they were computed from, and against the segments.
func (c *checker) compare(input *checker) error {
	if c.fingerprint != input.fingerprint {
		return fmt.Errorf("%w: the cells of the projection %q have the fingerprint %#x, expected %#x", ErrMismatch, c.described.Name, c.fingerprint, input.fingerprint)
	}
	for index, column := range c.described.Columns {
		expected, isKnown := c.builder.totals.sums[column.Source], false
		switch column.Kind {
		case dayfile.CountKind:
			expected, isKnown = c.getExpectedCount(), true
		case dayfile.SumKind, dayfile.ValueKind:
			isKnown = c.described.HasAllRecords()
		default:
		}
		if isKnown && c.totals[index] != expected {
			return fmt.Errorf("%w: the column %v of the projection %q adds up to %d, expected %d", ErrMismatch, column, c.described.Name, c.totals[index], expected)
		}
	}
	return nil
}

func (c *checker) getExpectedCount() (count int64) {
	switch {
	case c.described.HasAllRecords():
		return int64(c.RecordCount)
	case c.described.Rows == dayfile.OutlyingRows:
		return c.builder.totals.outlierCount
	case c.described.Rows == dayfile.LeadingRows:
		return c.leaders.recordCount
	}
	for _, tier := range c.builder.totals.tiers[:c.described.EndTier] {
		count += int64(tier.RecordCount)
	}
	return count
}
