package reference

import (
	"fmt"
	"math/bits"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// Few buckets are suspects if the mean bucket has a fraction of the last leader's total. Under a Zipf
// distribution, that takes 2^minBucketBits buckets for a mode and 2^maxRankingBits for the top 1,000.
const (
	minBucketBits  = 12
	maxRankingBits = 17
	// The searches of other shapes are rare, and their keys are flatter. They get 2^maxBucketBits
	// buckets per partition, but at most 2^maxSearchBits in all.
	maxBucketBits = 20
	maxSearchBits = 22
	// statusBucketBits suffice for the few statuses, of which a dashboard run has thousands of rankings.
	statusBucketBits = 6
)

// isKeyRanking reports whether query has the shape of most timed queries: a mode or a top-k of KeyColumn, and nothing else.
func isKeyRanking(query *workload.Query) bool {
	isMode := len(query.GroupBy) == 0 && query.Aggregates[0] == workload.NewMode(workload.KeyColumn)
	isTopK := len(query.GroupBy) == 1 && query.Limit > 0 && query.GroupBy[0].Column == workload.KeyColumn
	return (isMode || isTopK) && len(query.Aggregates) == 1
}

func (v *verification) startSearches() {
	query := &v.request.Query
	for index, aggregate := range query.Aggregates {
		if aggregate.Function == workload.Mode {
			v.startSearch(index, aggregate.Column, len(v.request.Groups))
		} else if index == 0 && query.Limit > 0 {
			v.startSearch(index, query.GroupBy[len(query.GroupBy)-1].Column, len(listPartitions(query, v.request.Groups)))
		}
	}
}

func (v *verification) startSearch(aggregate int, column schema.ColumnID, partitionCount int) {
	bucketBits := max(1, min(maxBucketBits, maxSearchBits-bits.Len(uint(partitionCount))))
	if query := &v.request.Query; isKeyRanking(query) {
		bucketBits = min(maxRankingBits, minBucketBits+bits.Len(uint(query.Limit))/2)
	} else if column == workload.StatusColumn {
		bucketBits = min(bucketBits, statusBucketBits)
	}
	v.request.Searches = append(v.request.Searches, Search{Aggregate: aggregate, Column: column, PartitionCount: partitionCount, BucketBits: bucketBits})
}

// findSuspects takes a tally whose groups are known to match the claims, and keeps the searches that need a listing pass.
func (v *verification) findSuspects(tally *Tally) error {
	var remaining []Search
	for index, search := range v.request.Searches {
		totals := &tally.Searches[index]
		if v.request.Query.Aggregates[search.Aggregate].Function == workload.Mode {
			for row, group := range tally.Groups {
				mode := KeyTotal{v.request.Claims[row][search.Aggregate], group.Cells[search.Aggregate].Equal}
				totals.subtractKey(&search, row, mode, mode.Total)
				search.Leaders = append(search.Leaders, mode)
			}
		} else if err := v.setLimitLeaders(&search, tally.Groups, totals); err != nil {
			return err
		}
		if search.Suspects = totals.listSuspects(&search); search.Suspects != nil {
			search.IsDense = isDenseSearch(&v.dataset.Spec, &v.request.Query, &search, totals)
			remaining = append(remaining, search)
		}
	}
	v.request.Searches = remaining
	return nil
}

func (v *verification) setLimitLeaders(search *Search, groupTallies []GroupTally, totals *SearchTally) error {
	query, groups, rowCount := &v.request.Query, v.request.Groups, 0
	for row, group := range groups {
		partition, key := len(search.Leaders), KeyTotal{group[len(query.GroupBy)-1], uint64(v.request.Claims[row][0])}
		totals.subtractKey(search, partition, key, groupTallies[row].RecordCount)
		if rowCount++; row+1 < len(groups) && getPartition(query, groups[row+1]) == getPartition(query, group) {
			continue
		}
		if rowCount > query.Limit || rowCount < query.Limit && totals.RecordCounts[partition] > 0 {
			return fmt.Errorf("row %d is number %d of its ranking and the last, expected %d rows", row, rowCount, query.Limit)
		}
		search.Leaders, rowCount = append(search.Leaders, key), 0
	}
	return nil
}

func (t *SearchTally) subtractKey(search *Search, partition int, key KeyTotal, recordCount uint64) {
	t.RecordCounts[partition] -= recordCount
	t.BucketTotals[search.getBucket(partition, key.Code)] -= key.Total
}

// listSuspects returns the buckets that reach their leader's total, or nil. The claimed keys are subtracted from t.
func (t *SearchTally) listSuspects(search *Search) (suspects bitmap) {
	for bucket, total := range t.BucketTotals {
		if partition := bucket >> search.BucketBits; t.RecordCounts[partition] > 0 && total >= search.Leaders[partition].Total {
			if suspects == nil {
				suspects = newBitmap(len(t.BucketTotals))
			}
			suspects.add(bucket)
		}
	}
	return suspects
}

func (v *verification) describeRival(rival Rival) error {
	column := v.dataset.GetColumn(rival.Column)
	return fmt.Errorf("%s with a total of %d ranks before %s with %d",
		column.FormatValue(rival.Key.Code), rival.Key.Total, column.FormatValue(rival.Leader.Code), rival.Leader.Total)
}
