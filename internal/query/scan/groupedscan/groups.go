// Package groupedscan implements grouped.Source on a task's segments, for the searches that find percentiles or leaders in all groups
// at once.
//
// Each segment is one grouped.Part, or several if its partition would not fit the memory.
// Every matching row belongs to exactly one group of its part, and a part gives the same counts and
// totals whether it reads a partition of its rows or streams them. The guarantees of package scan apply.
package groupedscan

import (
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Columns names what a search for all groups reads.
type Columns struct {
	GroupBy []plan.GroupKey
	// Column is the column of percentiles. Without it, Keys are ranked by their counts, or by their sums of Weight.
	Column plan.Column
	Keys   []plan.GroupKey
	Weight plan.Column
}

// tupleHashBits is what the hash of a tuple of keys has below the keyhash.Hash of its last key.
const tupleHashBits = 64 - keyhash.Bits

func (c *Columns) isTuple() bool {
	return len(c.Keys) > 1 || len(c.Keys) == 1 && c.Keys[0].Bucket != nil
}

// CountHashBytes returns the width of the hashes of Keys.
func (c *Columns) CountHashBytes() int {
	if c.isTuple() {
		return (keyhash.Bits + tupleHashBits) / 8
	}
	return keyhash.Bits / 8
}

// Groups is the matching records of one task by group. It is safe for concurrent use.
//
// Each column of an exchange asks for other groups, so a segment's rows are partitioned by group once, and the partition is
// kept if memory allows. Rows that are stored by group need none, and neither do percentiles that a groupStream can serve.
type Groups struct {
	input   scan.Input
	columns Columns
	parts   []groupedPart
	visits  visitLimiter
}

type groupedPart struct {
	partChunk
	// mutex is held while the partition or the stream is built, and during a pass of the stream. Each is nil unless it is kept,
	// which requires that the selection is, since they refer to it.
	mutex     sync.Mutex
	partition *groupPartition
	stream    *groupStream
}

func (p *groupedPart) lock(ctx context.Context) { cpu.Lock(ctx, &p.mutex) }

// NewGroups selects the matching records.
func NewGroups(ctx context.Context, input scan.Input, columns Columns) (_ *Groups, err error) {
	defer segment.RecoverReadError(&err)
	selections, err := rowfilter.SelectParts(ctx, input)
	if err != nil {
		return nil, err
	}
	g := &Groups{input: input, columns: columns, visits: newVisitLimiter(memory.GetReservation(ctx))}
	for _, selected := range selections {
		for _, chunk := range g.dividePart(ctx, selected) {
			g.parts = append(g.parts, groupedPart{partChunk: chunk})
		}
	}
	return g, nil
}

// Close recycles the memory of g.
func (g *Groups) Close() {
	for index := range g.parts {
		g.parts[index].Kept.Release()
		g.parts[index].partition.release()
		g.parts[index].stream.release()
	}
}

// WithContext returns the source for one round, which allocates from the memory.Reservation of ctx.
func (g *Groups) WithContext(ctx context.Context) grouped.Source { return groupedSource{g, ctx} }

type groupedSource struct {
	*Groups
	ctx context.Context
}

func (s groupedSource) CountParts() int { return len(s.parts) }

func (s groupedSource) ScanParts(mayStream bool, visit func(index int, part grouped.Part) error) error {
	return cpu.ForEach(s.ctx, len(s.parts), s.input.Parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		return s.visitPart(&s.parts[index], mayStream, func(part grouped.Part) error { return visit(index, part) })
	})
}

func (s groupedSource) visitPart(part *groupedPart, mayStream bool, visit func(grouped.Part) error) error {
	rows, releaseRows := part.loadRows(s.ctx, &s.input)
	defer releaseRows()
	allowance, scratch := memory.NewAllowance(s.ctx), memory.NewAllowance(s.ctx)
	var temporary *groupPartition
	var admittedBytes int64
	defer func() {
		temporary.release()
		allowance.Release()
		scratch.Release()
		s.visits.releaseBytes(admittedBytes)
	}()
	load := func() (_ *groupPartition, err error) {
		if admittedBytes == 0 {
			if admittedBytes, err = s.visits.acquireBytes(s.ctx, s.estimateVisitBytes(part)); err != nil {
				return nil, err
			}
		}
		loaded, isKept, err := s.loadPartition(part, rows, allowance)
		if err != nil {
			return nil, err
		}
		if !isKept {
			temporary = loaded
		}
		return loaded, scratch.Cover(int64(loaded.maxGroupRows) * copiedRowBytes)
	}
	if len(s.columns.Keys) == 0 {
		return s.visitBrackets(part, rows, mayStream, load, visit)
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

func (s groupedSource) visitBrackets(
	part *groupedPart, rows *rowfilter.Selection, mayStream bool, load func() (*groupPartition, error), visit func(grouped.Part) error,
) error {
	streamMemory := memory.NewAllowance(s.ctx)
	defer streamMemory.Release()
	stream, isKept, err := s.maybeLoadStream(part, rows, mayStream, streamMemory)
	if err != nil {
		return err
	}
	if !isKept {
		defer stream.release()
	}
	unloaded := &groupPartition{rows: rows, column: rows.Segment.GetColumn(s.columns.Column.ID)}
	reader := &bracketReader{partitionReader: newPartitionReader(unloaded, s.input.Hasher), load: load, stream: stream}
	reader.collect = func(reads grouped.ReadPlan) (keptList, error) {
		part.lock(s.ctx)
		defer part.mutex.Unlock()
		return stream.loadBrackets(&streamRound{s.ctx, streamMemory, func(byteCount int64) bool {
			return isKept && s.input.CacheMemory.MaybeGrow(byteCount)
		}}, reads)
	}
	err = visit(reader)
	reader.release()
	return err
}

// maybeLoadStream returns the kept stream of part, or builds one if mayStream is set. It returns nil if a partition serves the reads better.
func (s groupedSource) maybeLoadStream(part *groupedPart, rows *rowfilter.Selection, mayStream bool, allowance *memory.Allowance) (_ *groupStream, isKept bool, _ error) {
	part.lock(s.ctx)
	defer part.mutex.Unlock()
	switch {
	case part.partition != nil:
		return nil, false, nil
	case part.stream != nil || !mayStream:
		return part.stream, true, nil
	}
	built, err := newGroupStream(s.ctx, rows, &s.columns, allowance)
	if isKept = built != nil && err == nil && part.Kept != nil && s.input.CacheMemory.MaybeGrow(built.countBytes()); isKept {
		part.stream = built
		allowance.Release()
	}
	return built, isKept, err
}

// loadPartition returns the kept partition of part, or builds one. allowance covers one that is not kept.
func (s groupedSource) loadPartition(part *groupedPart, rows *rowfilter.Selection, allowance *memory.Allowance) (_ *groupPartition, isKept bool, _ error) {
	part.lock(s.ctx)
	defer part.mutex.Unlock()
	if part.partition != nil {
		return part.partition, true, nil
	}
	built, err := buildPartition(s.ctx, rows, &s.columns, allowance)
	if err != nil {
		return nil, false, err
	}
	if isKept = part.Kept != nil && s.input.CacheMemory.MaybeGrow(built.countBytes()); isKept {
		part.partition = built
		allowance.Release()
	}
	return built, isKept, nil
}
