package aggregatescan

import (
	"cmp"
	"context"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
)

// tablePool is the tables to which the segments of one task add their groups. If a segment has only
// a few rows per group, adding them takes as long as its scan, and a single table would serialize the task.
type tablePool chan *pooledTable

type pooledTable struct {
	*aggregate.Table
	allowance *memory.Allowance
}

func (t *pooledTable) coverMemory() error { return t.allowance.Cover(int64(t.GetMemoryBytes())) }

// maxPooledTables bounds the copies of each group, and the serial time of their merge.
const maxPooledTables = 4

func newTablePool(ctx context.Context, input *scan.Input, groupBy []plan.GroupKey, aggregates []plan.Aggregate) tablePool {
	// One table for every few segments at most, or the merge would repeat most of the work.
	const minSegmentsPerTable = 4
	pool := make(tablePool, max(1, min(input.Parallelism, len(input.Slices)/minSegmentsPerTable, maxPooledTables)))
	for range cap(pool) {
		pool <- &pooledTable{aggregate.NewTable(groupBy, aggregates), memory.NewAllowance(ctx)}
	}
	return pool
}

// updateTable calls update with exclusive access to one of the tables, and reserves the memory by which that grows.
func (p tablePool) updateTable(update func(*pooledTable) error) error {
	table := <-p
	defer func() { p <- table }()
	return cmp.Or(update(table), table.coverMemory())
}

// mergeTables must follow the last update.
func (p tablePool) mergeTables() (_ *aggregate.Table, err error) {
	merged := <-p
	for len(p) > 0 && err == nil {
		other := <-p
		err = merged.Merge(other.Table)
		other.allowance.Release()
		other.Release()
		err = cmp.Or(err, merged.coverMemory())
	}
	return merged.Table, err
}

// addToTable decodes the keys of the groups while other goroutines update the tables.
func (a *Aggregation) addToTable(tables tablePool) error {
	// A chunk bounds the memory of long keys, and lets the other segments add theirs in between.
	const chunkBytes = 64 << 10
	groups := a.Grouping.ListGroups(a.rowCounts.counts)
	keys, keyEnds, numbering := bufferpool.Get[byte](2*chunkBytes), bufferpool.Get[uint32](len(groups)+1), bufferpool.Get[uint32](a.Grouping.GroupLimit)
	defer func() {
		bufferpool.Put(groups)
		bufferpool.Put(keys)
		bufferpool.Put(keyEnds)
		bufferpool.Put(numbering)
	}()
	reader, numbering := grouping.NewKeyReader(a.Grouping.Keys), numbering[:a.Grouping.GroupLimit]
	for remaining := groups; len(remaining) > 0; remaining = remaining[len(keyEnds)-1:] {
		chunk := aggregate.GroupKey(keys)
		// The collected numbers of all groups go to one table.
		for keyEnds = append(keyEnds[:0], 0); len(keyEnds) <= len(remaining) && (len(chunk) < chunkBytes || a.isCollecting()); {
			chunk = reader.AppendKey(chunk, remaining[len(keyEnds)-1])
			keyEnds = append(keyEnds, uint32(len(chunk)))
		}
		if err := tables.updateTable(func(table *pooledTable) error {
			table.Reserve(len(groups))
			return a.addChunk(table, remaining[:len(keyEnds)-1], chunk, keyEnds, numbering)
		}); err != nil {
			return err
		}
	}
	return nil
}

// addChunk adds groups, whose keys end at keyEnds[1:], and sets their elements of numbering to their numbers in table.
func (a *Aggregation) addChunk(table *pooledTable, groups []uint32, keys aggregate.GroupKey, keyEnds, numbering []uint32) error {
	for position, group := range groups {
		number, err := table.FindGroup(keys[keyEnds[position]:keyEnds[position+1]])
		if err != nil {
			return err
		}
		states := table.GetStates(number)
		previousBytes := table.CountExtremeBytes(states)
		for index, output := range a.outputs {
			output.addToState(int(group), &states[index])
		}
		if table.HasTextExtremes() {
			if err := cmp.Or(table.AddExtremeBytes(table.CountExtremeBytes(states)-previousBytes), table.coverMemory()); err != nil {
				return err
			}
		}
		numbering[group] = uint32(number)
	}
	for index, output := range a.outputs {
		if collected, isExpression := output.(*expressionOutput); isExpression && collected.function == plan.Collect {
			table.AddCollected(index, collected.numbers, collected.numberGroups, numbering)
		}
	}
	return nil
}
