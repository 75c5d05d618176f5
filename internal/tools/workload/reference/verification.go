package reference

import (
	"bytes"
	"cmp"
	"fmt"
	"math/big"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// verification is the check of one Task.
type verification struct {
	dataset *workload.Dataset
	answer  Answer
	// After applyTally, request has only the searches with suspects.
	request Request
	// difference is set once the answer is known to be wrong.
	difference error
}

func newVerification(dataset *workload.Dataset, task Task) *verification {
	v := &verification{dataset: dataset, answer: task.Answer, request: Request{Query: task.Query, RowCounts: task.RowCounts}}
	v.difference = v.parseAnswer()
	return v
}

// parseAnswer completes v.request. It fails if the answer is wrong by its form alone.
func (v *verification) parseAnswer() error {
	query := &v.request.Query
	if query.OuterPermille > 0 {
		v.request.BucketSumCount = countBucketSums(v.dataset, query)
		return nil
	}
	if len(query.GroupBy) == 0 && len(v.answer) != 1 {
		return fmt.Errorf("the result has %d rows, expected 1", len(v.answer))
	}
	isClaimed := map[Group]bool{}
	for rowIndex, row := range v.answer {
		group, claims, err := v.parseRow(row)
		if err != nil {
			return fmt.Errorf("row %d: %w", rowIndex, err)
		}
		v.request.Groups, v.request.Claims = append(v.request.Groups, group), append(v.request.Claims, claims)
		if isClaimed[group] || rowIndex > 0 && v.compareRows(rowIndex-1, rowIndex) >= 0 {
			return fmt.Errorf("row %d, %q, is repeated or out of order", rowIndex, row)
		}
		isClaimed[group] = true
	}
	v.startSearches()
	return nil
}

func (v *verification) parseRow(row []string) (group Group, claims []int64, _ error) {
	query := &v.request.Query
	if columnCount := len(query.GroupBy) + len(query.Aggregates); len(row) != columnCount {
		return group, nil, fmt.Errorf("%q has %d columns, expected %d", row, len(row), columnCount)
	}
	claims = make([]int64, len(query.Aggregates))
	for index, text := range row {
		isValid := true
		if aggregateIndex := index - len(query.GroupBy); aggregateIndex < 0 {
			group[index], isValid = v.dataset.GetColumn(query.GroupBy[index].Column).ParseValue(text)
		} else if aggregate := query.Aggregates[aggregateIndex]; aggregate.Function == workload.Count || aggregate.Function == workload.Sum {
			claims[aggregateIndex], _ = strconv.ParseInt(text, 10, 64) // This serves only to order rows. checkRow compares the text.
		} else if text != Null {
			claims[aggregateIndex], isValid = v.dataset.GetColumn(aggregate.Column).ParseValue(text)
			isValid = isValid && (aggregate.Function == workload.Mode || claims[aggregateIndex] >= 0)
		}
		if !isValid {
			return group, nil, fmt.Errorf("no record can have the value %q", text)
		}
	}
	return group, claims, nil
}

// valueOrder holds the buffers in which texts are compared.
type valueOrder struct{ textA, textB []byte }

// compareCodes orders two codes of column by their values.
func (o *valueOrder) compareCodes(column *workload.Column, a, b int64) int {
	if column.Type == value.Text && a != b {
		o.textA, o.textB = column.AppendValue(o.textA[:0], a), column.AppendValue(o.textB[:0], b)
		return bytes.Compare(o.textA, o.textB)
	}
	return cmp.Compare(a, b)
}

// compareRows orders two claimed rows as the query does.
func (v *verification) compareRows(a, b int) int {
	query, groups, claims := &v.request.Query, v.request.Groups, v.request.Claims
	for index, key := range query.GroupBy {
		if query.Limit > 0 && index == len(query.GroupBy)-1 && claims[a][0] != claims[b][0] {
			return cmp.Compare(claims[b][0], claims[a][0])
		}
		if order := new(valueOrder).compareCodes(v.dataset.GetColumn(key.Column), groups[a][index], groups[b][index]); order != 0 {
			return order
		}
	}
	return 0
}

// applyTally checks the claimed rows, and prepares v.request for the listing passes.
func (v *verification) applyTally(tally *Tally) error {
	if tally.UnclaimedCount > 0 {
		return fmt.Errorf("the result lacks the groups of %d records", tally.UnclaimedCount)
	}
	if v.request.Query.OuterPermille > 0 {
		return v.checkOuterPercentiles(tally.BucketSums)
	}
	for rowIndex := range tally.Groups {
		if err := v.checkRow(rowIndex, &tally.Groups[rowIndex]); err != nil {
			return fmt.Errorf("row %d, %q: %w", rowIndex, v.answer[rowIndex], err)
		}
	}
	return v.findSuspects(tally)
}

func getRank(valueCount uint64, permille int) uint64 {
	return max(1, (valueCount*uint64(permille)+999)/1000)
}

func (v *verification) checkRow(rowIndex int, group *GroupTally) error {
	query := &v.request.Query
	if group.RecordCount == 0 && len(query.GroupBy) > 0 {
		return fmt.Errorf("the group has %d records", group.RecordCount)
	}
	for index, aggregate := range query.Aggregates {
		actual, cell := v.answer[rowIndex][len(query.GroupBy)+index], &group.Cells[index]
		var expected string
		switch rank := getRank(group.RecordCount, aggregate.Permille); {
		case aggregate.Function == workload.Count:
			expected = strconv.FormatUint(group.RecordCount, 10)
		case group.RecordCount == 0:
			expected = Null
		case aggregate.Function == workload.Sum:
			sum := new(big.Int).SetUint64(cell.SumHigh)
			expected = sum.Lsh(sum, 64).Add(sum, new(big.Int).SetUint64(cell.SumLow)).String()
		case aggregate.Function == workload.Max:
			expected = v.dataset.GetColumn(aggregate.Column).FormatValue(cell.Max)
		case actual == Null || cell.Equal == 0:
			return fmt.Errorf("none of the %d records has the value %s", group.RecordCount, actual)
		case aggregate.Function == workload.Percentile && (rank <= cell.Below || rank > cell.Below+cell.Equal):
			return fmt.Errorf("%s has the ranks %d to %d, expected %d", actual, cell.Below+1, cell.Below+cell.Equal, rank)
		default:
			continue
		}
		if actual != expected {
			return fmt.Errorf("the %s is %s, expected %s", aggregate.Function, actual, expected)
		}
	}
	return nil
}
