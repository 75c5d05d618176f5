package overlap

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/remotetable"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// A rowSet that equals the file has each of the file's rows in its times. So one row of the file, a witness,
// that none of many sets has proves with one query that they all differ from the file. A witness that is found proves
// nothing, and its sets are compared in full. The choice of witnesses thus affects the cost, and never lets a copy pass.

const (
	// maxWitnessCount is the number of rows that one query looks for.
	maxWitnessCount = 8
	// prefixCandidateCount is the number of stored rows from which they are chosen if no unstored row can serve.
	prefixCandidateCount = 1000
	// minSearchedSetCount ends the bisection, because the totals of fewer sets cost about as much and are more selective.
	minSearchedSetCount = 3
)

type witness struct {
	// rank is the hash of the row's integers.
	rank uint64
	// condition holds for every stored record that rule 4 could take for the row.
	condition string
}

// witnessList has the rows with the lowest distinct ranks, in ascending order. A value is thus as likely to be
// chosen if it is rare as if it is frequent, and other machines seldom have a rare value at the same time.
type witnessList []witness

// listWitnessColumns omits the texts, because SQL cannot compare them as rowHasher does.
func (c *comparison) listWitnessColumns() []schema.Column {
	columns := listIntegerColumns(c.file.filledColumns)
	if timeColumn, hasTime := c.Table.FindTimeColumn(); hasTime {
		columns = append(columns, timeColumn)
	}
	return columns
}

// maybeAdd calls formatCell only if it adds the row. formatCell returns the row's value of columns[index], which is empty for NULL.
func (l *witnessList) maybeAdd(rank uint64, columns []schema.Column, formatCell func(index int) string) {
	position, isListed := slices.BinarySearchFunc(*l, rank, func(listed witness, rank uint64) int { return cmp.Compare(listed.rank, rank) })
	if isListed || position == maxWitnessCount {
		return
	}
	conditions := []string{"true"}
	for index, column := range columns {
		// A stored NULL matches any value, because rule 4 ignores a column that a set does not fill, and takes NULL for 0.
		if cell := formatCell(index); cell != "" {
			conditions = append(conditions, fmt.Sprintf("(%s = '%s' OR %[1]s IS NULL)", remotetable.QuoteIdentifier(column.Name), cell))
		}
	}
	*l = slices.Insert((*l)[:min(len(*l), maxWitnessCount-1)], position, witness{rank: rank, condition: strings.Join(conditions, " AND ")})
}

// addRows offers the given rows of records. columns is the result of listWitnessColumns.
func (l *witnessList) addRows(records *batch.Batch, rows []int, columns []schema.Column) {
	vectors := make([]*batch.Vector, len(columns))
	for index, column := range columns {
		vectors[index] = records.FindVector(column.ID)
	}
	var encoded []byte
	for _, row := range rows {
		encoded = encoded[:0]
		for index, vector := range vectors {
			if vector != nil && isIntegerColumn(columns[index]) {
				encoded = binary.LittleEndian.AppendUint64(encoded, uint64(vector.Numbers[row]))
			}
		}
		l.maybeAdd(xxh3.Hash(encoded), columns, func(index int) string { return formatCell(columns[index], vectors[index], row) })
	}
}

// fetchPrefixWitnesses returns rows of the file's stored prefix that lie in the times of all of sets, which are bounded.
func (c *comparison) fetchPrefixWitnesses(ctx context.Context, sets []*rowSet) (witnesses witnessList, _ error) {
	times, isEmpty := client.UnboundedTimes, false
	for _, set := range sets {
		if times, isEmpty = IntersectTimes(times, set.times); isEmpty {
			return nil, nil
		}
	}
	selected, columns := selectLoads(times, c.prefix), c.listWitnessColumns()
	selected.rowLimit = prefixCandidateCount
	err := c.stored.scanRows(ctx, selected, quoteColumnNames(columns), func(cells []string) {
		integerCells := cells[:len(cells)-1]
		witnesses.maybeAdd(xxh3.HashString(strings.Join(integerCells, ",")), columns, func(index int) string { return cells[index] })
	})
	return witnesses, err
}

// dropDistinctSets returns sets without those that a witness proves different from the file.
func (c *comparison) dropDistinctSets(ctx context.Context, sets []*rowSet, sliced timeSlices) (remaining []*rowSet, err error) {
	// The sets of one period have nearly the same times, and so the same largest slice. It is nil if they contain no unstored row.
	setsBySlice := map[*timeSlice][]*rowSet{}
	for _, set := range sets {
		// The stored values of an earlier release may differ from those of its file, which rule 4 also compares.
		if set.hasEarlierLoad() {
			remaining = append(remaining, set)
		} else {
			largest := sliced.selectSlices(set).findLargest()
			setsBySlice[largest] = append(setsBySlice[largest], set)
		}
	}
	for slice, group := range setsBySlice {
		var witnesses witnessList
		if slice != nil {
			witnesses = slice.witnesses
		} else if c.prefix.Times != nil && len(group) >= minSearchedSetCount { // An unbounded set contains every unstored row.
			if witnesses, err = c.fetchPrefixWitnesses(ctx, group); err != nil {
				return nil, err
			}
		}
		for chunk := range slices.Chunk(group, loadsPerQuery) {
			found, err := c.searchWitnesses(ctx, chunk, witnesses)
			if err != nil {
				return nil, err
			}
			remaining = append(remaining, found...)
		}
	}
	return remaining, nil
}

// searchWitnesses returns by bisection the sets that may have all witnesses, which must lie in the times of each.
func (c *comparison) searchWitnesses(ctx context.Context, sets []*rowSet, witnesses witnessList) ([]*rowSet, error) {
	if len(sets) < minSearchedSetCount || len(witnesses) == 0 {
		return sets, nil
	}
	var loads []client.Load
	times := NoTimes
	for _, set := range sets {
		loads, times = append(loads, set.loads...), ExtendTimes(times, set.times)
	}
	var aggregates []string
	for _, sought := range witnesses {
		aggregates = append(aggregates, "count(*) FILTER (WHERE "+sought.condition+")")
	}
	counts, err := c.stored.aggregate(ctx, selectLoads(times, loads...), aggregates...)
	if err != nil || slices.Contains(counts, "0") {
		return nil, err
	}
	first, err := c.searchWitnesses(ctx, sets[:len(sets)/2], witnesses)
	if err != nil {
		return nil, err
	}
	second, err := c.searchWitnesses(ctx, sets[len(sets)/2:], witnesses)
	return slices.Concat(first, second), err
}
