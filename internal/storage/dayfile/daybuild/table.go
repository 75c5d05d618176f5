package daybuild

import (
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// table is a stored projection, or unsorted rows if its SortColumnCount is 0.
type table struct {
	dayfile.Projection
	reader *projection.Reader
	// file is nil if the table is in a part.
	file *scratchFile
}

// cellBatch is up to projection.MaxPageCells cells. It and its columns are read-only, and valid until the next batch.
type cellBatch interface {
	ReadColumn(column int) []int64
}

// columnBatch is a cellBatch whose columns have been computed.
type columnBatch [][]int64

func (c columnBatch) ReadColumn(column int) []int64 { return c[column] }

// stream is cells that can be produced once. Its CellCount is an upper bound, and its
// SortColumnCount the number of leading columns by which the cells are known to ascend.
type stream struct {
	dayfile.Projection
	// groupColumnCount is the number of leading columns that the cells are to be grouped by.
	groupColumnCount int
	// favorsSpeed is that of projection.Format.
	favorsSpeed bool
	produce     func(emit func(cellBatch))
}

func (s stream) needsSort() bool { return s.SortColumnCount != s.groupColumnCount }

func (b *builder) scanTable(source *table, condition projection.Condition) stream {
	pages := source.reader.FindPages(b.ctx, condition).WithoutCache()
	cells := stream{Projection: source.Projection, produce: func(emit func(cellBatch)) {
		pages.Scan(b.ctx, func(page *projection.Page) bool {
			emit(page)
			b.yield()
			return true
		})
	}}
	cells.CellCount = pages.CountCells()
	return cells
}

// findBestSource returns the table from which target costs least to compute.
func (b *builder) findBestSource(target dayfile.Projection) (best *table) {
	// Sorting a cell costs several times as much as passing it on.
	const sortCost = 6
	bestCost := 0
	for _, candidate := range b.tables {
		cost := candidate.CellCount
		if countSortedColumns(candidate.Projection, target) < target.SortColumnCount {
			cost *= sortCost
		}
		if b.canDerive(candidate.Projection, target) && (best == nil || cost < bestCost) {
			best, bestCost = candidate, cost
		}
	}
	if best == nil {
		panic(fmt.Sprintf("daybuild: no table has the columns %v of the projection %q", target.Columns, target.Name))
	}
	return best
}

func (b *builder) scanBestSource(target dayfile.Projection) stream {
	source := b.findBestSource(target)
	return b.scanTable(source, selectTiers(source, target))
}

// computeStream returns the cells of target, without storing them.
func (b *builder) computeStream(target dayfile.Projection) stream {
	return b.groupStream(b.deriveStream(b.scanBestSource(target), target))
}

// deriveFromGroups returns the cells of target, derived from those of groups. One sort takes
// all the memory, so the groups go through a scratch table if both they and target need one.
func (b *builder) deriveFromGroups(groups, target dayfile.Projection) stream {
	ungrouped := b.deriveStream(b.scanBestSource(groups), groups)
	cells := b.deriveStream(b.groupStream(ungrouped), target)
	if ungrouped.needsSort() && cells.needsSort() {
		return b.deriveStream(b.scanTable(b.writeTable(ungrouped), nil), target)
	}
	return cells
}

// canDerive reports whether source has the records and the columns that target is computed from.
func (b *builder) canDerive(source, target dayfile.Projection) bool {
	hasRecords := source.Ranked == 0 || source.EndTier == dayfile.TierCount
	if target.Ranked != 0 && target.EndTier < dayfile.TierCount {
		hasRecords = source.Ranked == target.Ranked && source.EndTier >= target.EndTier
	}
	return hasRecords && source.Rows == target.Rows && (!target.IsKeyIndex() || source.IsKeyIndex()) &&
		!slices.ContainsFunc(target.Columns, func(column dayfile.Column) bool { return b.findDerivation(source, column) == nil })
}

// countSortedColumns returns the number of leading sort columns that source and target share.
func countSortedColumns(source, target dayfile.Projection) (count int) {
	for count < min(source.SortColumnCount, target.SortColumnCount) && source.Columns[count] == target.Columns[count] {
		count++
	}
	return count
}

func (b *builder) getFormat(described *dayfile.Projection) projection.Format {
	// A lookup reads one page of hashes for one cell, and those pages are incompressible.
	const hashPageCells = 512
	format := projection.Format{ColumnCount: len(described.Columns), PageCells: b.options.PageCells, ChunkPages: b.options.ChunkPages}
	if described.Columns[0].Kind == dayfile.HashKind && format.PageCells == 0 {
		format.PageCells = hashPageCells
	}
	for index, column := range described.Columns {
		isValue := column.Kind == dayfile.ValueKind || column.Kind == dayfile.MinKind || column.Kind == dayfile.MaxKind
		format.IsDouble = append(format.IsDouble, isValue && b.FindSource(column.Source).Role == dayfile.MeasureRole && b.FindSource(column.Source).Type == value.Double)
		isPartition := column.Kind == dayfile.TierKind || column.Kind == dayfile.BucketKind || column.Kind == dayfile.TimeSlotKind && column.Width > shortSlotWidth
		if isPartition && index == format.PartitionColumnCount && index+1 < described.SortColumnCount {
			format.PartitionColumnCount++
		}
	}
	return format
}

// writeTable groups cells into a scratch table, and checks the encoded pages against its input and against the segments.
func (b *builder) writeTable(cells stream) *table {
	input := b.newChecker(cells.Projection, cells.groupColumnCount)
	produce := cells.produce
	cells.produce = func(emit func(cellBatch)) {
		produce(func(batch cellBatch) {
			input.addFingerprint(batch)
			emit(batch)
		})
	}
	grouped := b.groupStream(cells)
	written, output := &table{Projection: grouped.Projection}, b.newChecker(grouped.Projection, cells.groupColumnCount)
	written.file = b.writeScratchFile(func(file *pagefile.Writer) {
		format := b.getFormat(&written.Projection)
		format.FavorsSpeed = cells.favorsSpeed
		writer, columns := projection.NewWriter(file, 0, format), make([][]int64, len(written.Columns))
		writer.OnPage = func(page *projection.Page) { output.addPage(page) }
		grouped.produce(func(batch cellBatch) {
			for index := range columns {
				columns[index] = batch.ReadColumn(index)
			}
			writer.Append(columns)
			segment.RaiseReadError(file.Err())
		})
		written.CellCount, written.ByteCount = writer.Finish()
	})
	segment.RaiseReadError(output.compare(input))
	written.reader = projection.NewReader(written.file.Reader, b.access, 0, len(written.Columns))
	return written
}
