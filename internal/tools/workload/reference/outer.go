package reference

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// The answer to a query with an OuterPermille claims none of the sums behind it, so it is computed from all of them.
// A month's bill for 5,000 customers has 45 million, which fit into one array.

func countBucketSums(dataset *workload.Dataset, query *workload.Query) int {
	if len(query.GroupBy) == 1 {
		return query.CountBuckets()
	}
	return dataset.GetCustomerCount() * query.CountBuckets()
}

func addToBucketSums(sums []uint64, query *workload.Query, records *workload.Records, rows []int32) {
	width, bucketCount := query.GroupBy[len(query.GroupBy)-1].BucketWidth, int64(query.CountBuckets())
	times, customers, values := records[workload.TimeColumn], records[workload.CustomerColumn], records[query.Aggregates[0].Column]
	for _, row := range rows {
		index := (times[row] - query.Filter.StartTime) / width
		if len(query.GroupBy) == 2 {
			index += customers[row] * bucketCount
		}
		sums[index] += uint64(values[row])
	}
}

func (v *verification) checkOuterPercentiles(sums []uint64) error {
	query := &v.request.Query
	var expected Answer
	for customer, buckets := range slices.Collect(slices.Chunk(sums, query.CountBuckets())) {
		slices.Sort(buckets)
		percentile := strconv.FormatUint(buckets[getRank(uint64(len(buckets)), query.OuterPermille)-1], 10)
		if len(query.GroupBy) == 1 {
			expected = append(expected, []string{percentile})
		} else if percentile != "0" {
			expected = append(expected, []string{v.dataset.GetColumn(workload.CustomerColumn).FormatValue(int64(customer)), percentile})
		}
	}
	slices.SortFunc(expected, func(a, b []string) int { return strings.Compare(a[0], b[0]) })
	for index := range min(len(expected), len(v.answer)) {
		if !slices.Equal(v.answer[index], expected[index]) {
			return fmt.Errorf("row %d is %q, expected %q", index, v.answer[index], expected[index])
		}
	}
	if len(v.answer) != len(expected) {
		return fmt.Errorf("the result has %d rows, expected %d", len(v.answer), len(expected))
	}
	return nil
}
