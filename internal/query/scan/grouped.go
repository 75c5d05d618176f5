package scan

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// GroupedColumns names what a search for all groups reads.
type GroupedColumns struct {
	GroupBy []plan.GroupKey
	// Column is the column of percentiles. Without it, Keys are ranked by their counts, or by their sums of Weight.
	Column plan.Column
	Keys   []plan.GroupKey
	Weight plan.Column
}

// tupleHashBits is what the hash of a tuple of keys has below the keyhash.Hash of its last key.
const tupleHashBits = 64 - keyhash.Bits

func (c *GroupedColumns) isTuple() bool {
	return len(c.Keys) > 1 || len(c.Keys) == 1 && c.Keys[0].Bucket != nil
}

// CountHashBytes returns the width of the hashes of Keys.
func (c *GroupedColumns) CountHashBytes() int {
	if c.isTuple() {
		return (keyhash.Bits + tupleHashBits) / 8
	}
	return keyhash.Bits / 8
}

// Grouped is the matching records of one task by group. It is safe for concurrent use.
//
// Each column of an exchange asks for other groups, so a segment's rows are partitioned by group
// once, and the partition is kept if memory allows. Rows that are stored by group need none.
type Grouped struct {
	input   Input
	columns GroupedColumns
	parts   []groupedPart
}

type groupedPart struct {
	rows *selection
	// mutex is held while the partition is built. partition is nil unless it is kept.
	mutex         sync.Mutex
	partition     *groupPartition
	isPartitioned atomic.Bool
	// brackets is from the latest stream.
	brackets atomic.Pointer[keptBrackets]
}

// NewGrouped selects the matching records.
func NewGrouped(ctx context.Context, input Input, columns GroupedColumns) (_ *Grouped, err error) {
	defer segment.RecoverReadError(&err)
	selections, err := selectRows(ctx, input)
	if err != nil {
		return nil, err
	}
	g := &Grouped{input: input, columns: columns, parts: make([]groupedPart, len(selections))}
	for index, rows := range selections {
		g.parts[index].rows = rows
	}
	return g, nil
}

// Close recycles the memory of g.
func (g *Grouped) Close() {
	for index := range g.parts {
		g.parts[index].rows.release()
		g.parts[index].partition.release()
	}
}

// WithContext returns the source for one round, which allocates from the memory.Reservation of ctx.
func (g *Grouped) WithContext(ctx context.Context) grouped.Source { return groupedSource{g, ctx} }

type groupedSource struct {
	*Grouped
	ctx context.Context
}

func (s groupedSource) CountParts() int { return len(s.parts) }

func (s groupedSource) ScanParts(isUndivided bool, visit func(index int, part grouped.Part) error) error {
	return cpu.ForEach(s.ctx, len(s.parts), s.input.Parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		return s.visitPart(&s.parts[index], isUndivided, func(part grouped.Part) error { return visit(index, part) })
	})
}

func (s groupedSource) visitPart(part *groupedPart, isUndivided bool, visit func(grouped.Part) error) error {
	allowance, scratch := memory.NewAllowance(s.ctx), memory.NewAllowance(s.ctx)
	var temporary *groupPartition
	defer func() { temporary.release(); allowance.Release(); scratch.Release() }()
	load := func() (*groupPartition, error) {
		loaded, isKept, err := s.loadPartition(part, allowance)
		if err != nil {
			return nil, err
		}
		if !isKept {
			temporary = loaded
		}
		// A reader and its user copy the codes and the weights of one group at a time.
		const copiedRowBytes = 8
		return loaded, scratch.Cover(int64(loaded.maxGroupRows) * copiedRowBytes)
	}
	if len(s.columns.Keys) == 0 {
		return s.visitBrackets(part, isUndivided, load, visit)
	}
	loaded, err := load()
	if err != nil {
		return err
	}
	reader := newPartitionReader(loaded, s.input.Hasher)
	err = visit(reader)
	reader.release()
	return err
}

func (s groupedSource) visitBrackets(part *groupedPart, isUndivided bool, load func() (*groupPartition, error), visit func(grouped.Part) error) error {
	unloaded := &groupPartition{rows: part.rows, column: part.rows.segment.GetColumn(s.columns.Column.ID)}
	reader := &bracketReader{partitionReader: newPartitionReader(unloaded, s.input.Hasher), kept: part.brackets.Load(), load: load}
	streamMemory := memory.NewAllowance(s.ctx)
	defer streamMemory.Release()
	if isUndivided && !part.isPartitioned.Load() {
		reader.openStream = func() (*groupStream, error) { return newGroupStream(s.ctx, part.rows, &s.columns, streamMemory) }
	}
	err := visit(reader)
	if reader.release(); reader.stream != nil {
		reader.stream.counted.release()
	}
	if err == nil && reader.isCollected && s.input.CacheMemory.MaybeGrow(reader.kept.countBytes()) {
		if replaced := part.brackets.Swap(reader.kept); replaced != nil {
			s.input.CacheMemory.Shrink(replaced.countBytes())
		}
	}
	return err
}

// loadPartition returns the kept partition of part, or builds one. allowance covers one that is not kept.
func (s groupedSource) loadPartition(part *groupedPart, allowance *memory.Allowance) (_ *groupPartition, isKept bool, _ error) {
	if !part.mutex.TryLock() {
		cpu.Block(s.ctx, part.mutex.Lock)
	}
	defer part.mutex.Unlock()
	if part.partition != nil {
		return part.partition, true, nil
	}
	built, err := buildPartition(s.ctx, part.rows, &s.columns, allowance)
	if err != nil {
		return nil, false, err
	}
	if isKept = s.input.CacheMemory.MaybeGrow(built.countBytes()); isKept {
		part.partition = built
		part.isPartitioned.Store(true)
		allowance.Release()
	}
	return built, isKept, nil
}
