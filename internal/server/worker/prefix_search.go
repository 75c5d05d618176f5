package worker

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// anyRejectCount is the prefixSearch.rejectCount that excludes no prefix.
const anyRejectCount = -1

// prefixSearch finds the digests of a body for all prefixes of the columns of table. A parse per prefix would
// take too long, so it predicts them from one parse, and bisects where another parse contradicts the prediction.
type prefixSearch struct {
	write   *write
	table   *schema.Table
	options logformat.Options
	// The search may omit the prefixes that do not reject exactly rejectCount records.
	rejectCount int
	// recordCountByDigest is the result. The counts include the rejects.
	recordCountByDigest map[batch.Digest]int
}

// prefixParse is what the search keeps of a parse with the first columnCount columns.
type prefixParse struct {
	columnCount int
	// recordCount includes the rejects.
	recordCount int
	// recordDigests is that of listRecordDigests, or nil if the body is refused.
	recordDigests []batch.Digest
	// rejects is sorted by offset.
	rejects []prefixReject
}

type prefixReject struct {
	offset int
	// hasBadValue is set if more columns do not make the record valid. Otherwise fewer columns do not.
	hasBadValue bool
}

func (w *write) newPrefixSearch(table *schema.Table, rules logformat.RuleSet, rejectCount int) *prefixSearch {
	search := &prefixSearch{write: w, table: table, options: w.Options, rejectCount: rejectCount, recordCountByDigest: map[batch.Digest]int{}}
	search.options.Rules, search.options.Quarantine = rules, true // The first request may have had this option.
	return search
}

// run adds the digests for 1 to maxColumnCount columns.
func (s *prefixSearch) run(ctx context.Context, maxColumnCount int) error {
	low, err := s.parsePrefix(ctx, 1, 1)
	if err != nil {
		return err
	}
	high, err := s.parsePrefix(ctx, maxColumnCount, maxColumnCount)
	if err != nil {
		return err
	}
	return s.searchBetween(ctx, low, high)
}

// searchBetween adds the digests for more columns than low has and fewer than high has.
func (s *prefixSearch) searchBetween(ctx context.Context, low, high *prefixParse) error {
	if high.columnCount-low.columnCount < 2 || low.recordDigests == nil && high.recordDigests == nil {
		return nil
	}
	if low.recordDigests != nil && high.recordDigests != nil {
		// A record that both prefixes accept is accepted by all the prefixes between them.
		minRejectCount := countCommonRejects(low.rejects, high.rejects)
		maxRejectCount := len(low.rejects) + len(high.rejects) - minRejectCount
		if s.rejectCount != anyRejectCount && (s.rejectCount < minRejectCount || s.rejectCount > maxRejectCount) {
			return nil
		}
		if minRejectCount == maxRejectCount && low.recordDigests[low.columnCount] == high.recordDigests[low.columnCount] {
			return s.addPredictions(ctx, low, high)
		}
	}
	columnCount := (low.columnCount + high.columnCount) / 2
	middle, err := s.parsePrefix(ctx, columnCount, columnCount)
	if err == nil {
		err = s.searchBetween(ctx, low, middle)
	}
	if err != nil {
		return err
	}
	return s.searchBetween(ctx, middle, high)
}

// countCommonRejects counts the records that two prefixes reject, and all the prefixes between them too.
func countCommonRejects(low, high []prefixReject) (count int) {
	for _, reject := range high {
		index, isFound := slices.BinarySearchFunc(low, reject.offset, func(other prefixReject, offset int) int { return cmp.Compare(other.offset, offset) })
		if isFound && (low[index].hasBadValue || !reject.hasBadValue) {
			count++
		}
	}
	return count
}

// addPredictions is searchBetween for prefixes that accept the same records.
func (s *prefixSearch) addPredictions(ctx context.Context, low, high *prefixParse) (err error) {
	switch {
	case len(high.rejects) == 0:
		for _, digest := range high.recordDigests[low.columnCount:] {
			s.recordCountByDigest[digest] = high.recordCount
		}
	case high.recordDigests[low.columnCount] != high.recordDigests[high.columnCount]:
		// The digests cover the text of the rejects, which is too large to keep for each level of the bisection.
		_, err = s.parsePrefix(ctx, low.columnCount, high.columnCount)
	}
	return err
}

// parsePrefix parses the body with columnCount columns, and adds the digests that this predicts from minColumnCount columns on.
func (s *prefixSearch) parsePrefix(ctx context.Context, minColumnCount, columnCount int) (*prefixParse, error) {
	prefix := &prefixParse{columnCount: columnCount}
	parsed, err := s.write.parseWithColumns(ctx, s.table, columnCount, s.options)
	if isRefusal(err) {
		return prefix, nil
	} else if err != nil {
		return nil, err
	}
	prefix.recordCount, prefix.recordDigests = countRecords(parsed), listRecordDigests(parsed.Batch, s.table.Columns[:columnCount])
	for _, digest := range slices.Compact(slices.Clone(prefix.recordDigests[minColumnCount:])) {
		s.recordCountByDigest[addRejectsToDigest(digest, parsed.Rejects)] = prefix.recordCount
	}
	for _, reject := range parsed.Rejects {
		prefix.rejects = append(prefix.rejects, prefixReject{offset: reject.Offset, hasBadValue: reject.Column != ""})
	}
	return prefix, nil
}

// listRecordDigests returns as element n the digest of records without the columns after the first n.
func listRecordDigests(records *batch.Batch, columns []schema.Column) []batch.Digest {
	digests, prefixes := make([]batch.Digest, len(columns)+1), records.ListPrefixDigests()
	digests[0], prefixes = prefixes[0].Digest, prefixes[1:]
	for index, column := range columns {
		if digests[index+1] = digests[index]; len(prefixes) > 0 && prefixes[0].LastColumn == column.ID {
			digests[index+1], prefixes = prefixes[0].Digest, prefixes[1:]
		}
	}
	return digests
}
