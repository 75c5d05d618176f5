package daybuild

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// writeFamily computes the projections of a family as scratch tables, and copies those that are kept to a part. So the
// decision to keep one rests on its real size, and a faulty one is found before the part exists.
func (b *builder) writeFamily(partIndex int, f family, freeBytes int) {
	b.ensureRows()
	earlierFiles := slices.Clone(b.scratchFiles)
	header := partHeader{PlanID: b.planID}
	if f.subject != nil && f.subject.Role.IsCoded() {
		header.Ranked = b.assignTiers(f.subject)
	}
	var requiredTables, optionalTables []*table
	for _, each := range f.definitions {
		switch computed := b.computeTable(each); {
		case computed == nil:
		case each.retention == required:
			requiredTables = append(requiredTables, computed)
		case each.retention == large || each.retention == optional && computed.CellCount*b.options.MinReduction <= int(b.RecordCount):
			optionalTables = append(optionalTables, computed)
		}
	}
	kept := slices.Concat(requiredTables, optionalTables)
	if f.subject == nil || !slices.Contains(b.Declared.Included[:], f.subject.ID) {
		kept = fitTables(requiredTables, optionalTables, freeBytes)
	}
	b.writePart(partIndex, func(output *pagefile.Writer) {
		for id, each := range kept {
			each.reader.CopyTo(b.ctx, output, id)
			header.Projections = append(header.Projections, each.Projection)
			header.Projections[id].Part, header.Projections[id].ID = partIndex, id
		}
		if len(kept) == 0 {
			header.Ranked = nil
		}
		if header.Ranked != nil {
			header.Ranked.HotPart, header.Ranked.HotLevelCount = partIndex, b.writeHotKeys(output, header.Ranked)
		}
		dayfile.WriteHeader(output, header)
	})
	for _, file := range slices.Clone(b.scratchFiles) {
		if !slices.Contains(earlierFiles, file) {
			b.removeScratchFile(file)
		}
	}
	b.tiers, b.leaders, b.sorts = tierArray{}, clusterLeaders{}, sortMemory{}
}

// fitTables returns the required tables and the smallest optional ones that fit freeBytes, or none if the required ones do not.
func fitTables(requiredTables, optionalTables []*table, freeBytes int) []*table {
	kept := slices.Clone(requiredTables)
	for _, each := range kept {
		freeBytes -= each.ByteCount
	}
	if freeBytes < 0 {
		return nil
	}
	for _, each := range slices.SortedStableFunc(slices.Values(optionalTables), func(a, b *table) int { return cmp.Compare(a.ByteCount, b.ByteCount) }) {
		if freeBytes -= each.ByteCount; freeBytes >= 0 {
			kept = append(kept, each)
		}
	}
	return kept
}

// computeTable returns nil for a projection of heavy tiers that would hold none.
func (b *builder) computeTable(d definition) *table {
	var cells stream
	switch {
	case d.compute != nil:
		cells = d.compute(b, d.Projection)
	case d.perKey != nil:
		cells = b.deriveFromGroups(*d.perKey, d.Projection)
	case d.Rows == dayfile.OutlyingRows || d.Name == keyCellsName:
		b.addHashColumns(d.Projection)
		cells = b.deriveStream(b.scanBestSource(d.Projection), d.Projection)
	case d.retention == optional && d.Ranked != 0 && d.Rows == dayfile.AllRows:
		if d.EndTier = b.limitTiers(d.Projection); d.EndTier == 0 {
			return nil
		}
		if !slices.ContainsFunc(b.tables, func(each *table) bool { return b.canDerive(each.Projection, d.Projection) }) {
			b.addHashColumns(d.Projection)
		}
		fallthrough
	default:
		cells = b.deriveStream(b.scanBestSource(d.Projection), d.Projection)
	}
	if column := slices.IndexFunc(d.Columns, func(column dayfile.Column) bool { return column.Kind == dayfile.SoleClusterKind }); column > 0 {
		cells = b.omitNeedlessClusters(cells, column)
	}
	// The optional projections are a fifth of the bytes, and most of what queries read.
	cells.favorsSpeed = d.retention == optional
	computed := b.writeTable(cells)
	b.tables = append(b.tables, computed)
	if b.options.OnProjection != nil {
		b.options.OnProjection(computed.Projection)
	}
	return computed
}

// limitTiers returns the end of the tiers of target whose source has few enough cells. If most keys
// are heavy and their values differ, a projection of all heavy tiers would repeat the key cells.
func (b *builder) limitTiers(target dayfile.Projection) int {
	// A hash follows from its key, and no table may have it yet.
	isHash := func(column dayfile.Column) bool { return column.Kind == dayfile.HashKind }
	source := b.findBestSource(newRankedProjection(target.Name, target.Ranked, target.EndTier, slices.DeleteFunc(slices.Clone(target.Columns), isHash)))
	for ; target.EndTier > 0; target.EndTier-- {
		if source.reader.FindPages(b.ctx, selectTiers(source, target)).CountCells()*b.options.MinReduction <= int(b.RecordCount) {
			break
		}
	}
	return target.EndTier
}

// selectTiers returns the condition for the cells of source that target is computed from.
func selectTiers(source *table, target dayfile.Projection) projection.Condition {
	if target.Ranked == 0 || target.EndTier == dayfile.TierCount {
		return nil
	}
	return projection.InRanges(source.FindColumn(dayfile.TierKind, target.Ranked), projection.Range{Max: int64(target.EndTier - 1)})
}
