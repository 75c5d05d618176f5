package daybuild

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// derivation computes one column for each cell of a batch. It may return a column of the batch, or else uses buffer.
type derivation func(batch cellBatch, buffer *intpack.Buffer) []int64

// deriveStream returns the columns of target for each cell of source, not yet grouped.
func (b *builder) deriveStream(source stream, target dayfile.Projection) stream {
	derived := stream{Projection: target, groupColumnCount: target.SortColumnCount}
	derived.CellCount, derived.SortColumnCount = source.CellCount, countSortedColumns(source.Projection, target)
	derived.produce = func(emit func(cellBatch)) {
		derivations, buffers, columns := make([]derivation, len(target.Columns)), intpack.TakeBuffers(len(target.Columns)), make(columnBatch, len(target.Columns))
		defer intpack.ReleaseBuffers(buffers...)
		for index, column := range target.Columns {
			derivations[index] = b.findDerivation(source.Projection, column)
		}
		source.produce(func(batch cellBatch) {
			for index, derive := range derivations {
				columns[index] = derive(batch, buffers[index])
			}
			emit(columns)
		})
	}
	return derived
}

// mapColumn returns the derivation that calls convert with one column, or nil if column is -1.
func mapColumn(column int, convert func(output, input []int64)) derivation {
	if column < 0 {
		return nil
	}
	return func(batch cellBatch, buffer *intpack.Buffer) []int64 {
		input := batch.ReadColumn(column)
		convert(buffer[:len(input)], input)
		return buffer[:len(input)]
	}
}

// copyColumn returns the derivation that is one column, or nil if column is -1.
func copyColumn(column int) derivation {
	if column < 0 {
		return nil
	}
	return func(batch cellBatch, _ *intpack.Buffer) []int64 { return batch.ReadColumn(column) }
}

// findDerivation returns nil if the columns of source do not determine target.
func (b *builder) findDerivation(source dayfile.Projection, target dayfile.Column) derivation {
	if index := slices.Index(source.Columns, target); index >= 0 {
		return copyColumn(index)
	}
	codes, values := source.FindColumn(dayfile.CodeKind, target.Source), source.FindColumn(dayfile.ValueKind, target.Source)
	switch target.Kind {
	case dayfile.TierKind:
		return mapColumn(codes, b.tiers.getTiers)
	case dayfile.ZoneKind:
		return mapColumn(codes, b.newZoneConverter(target))
	case dayfile.BucketKind:
		return b.deriveBuckets(source, target)
	case dayfile.HashPrefixKind:
		return mapColumn(source.FindColumn(dayfile.HashKind, target.Source), func(prefixes, hashes []int64) {
			for index, hash := range hashes {
				prefixes[index] = hash >> target.Shift
			}
		})
	case dayfile.TimeSlotKind:
		return b.deriveSlots(source, target)
	case dayfile.ValueCountKind, dayfile.SumKind, dayfile.PositiveSumKind:
		return b.deriveSums(values, source.FindColumn(dayfile.CountKind, 0), target)
	case dayfile.MinKind, dayfile.MaxKind:
		return copyColumn(max(codes, values))
	case dayfile.MaxCountKind:
		return copyColumn(source.FindColumn(dayfile.CountKind, 0))
	case dayfile.MaxSumKind:
		return copyColumn(source.FindColumn(dayfile.PositiveSumKind, target.Source))
	default:
		return nil
	}
}

func (b *builder) newZoneConverter(target dayfile.Column) func(zones, codes []int64) {
	starts, nullCode := b.zoneStarts, int64(b.FindSource(target.Source).DistinctCount)
	// Neighboring cells usually have one zone, which is the codes in [start, end).
	var zone, start, end int64
	return func(zones, codes []int64) {
		for index, code := range codes {
			if code < start || code >= end {
				next, _ := slices.BinarySearch(starts, uint32(code)+1)
				switch zone, start, end = int64(next-1), int64(starts[next-1]), nullCode; {
				case code == nullCode:
					zone, start, end = int64(len(starts)), nullCode, nullCode+1
				case next < len(starts):
					end = int64(starts[next])
				}
			}
			zones[index] = zone
		}
	}
}

// newNullMapper returns a function that gives the NULL of target to each output whose input is the NULL of source.
func (b *builder) newNullMapper(source, target dayfile.Column) func(output, input []int64) {
	if !b.FindSource(source.Source).HasNulls {
		return func(_, _ []int64) {}
	}
	sourceNull, targetNull := b.GetNull(source), b.GetNull(target)
	return func(output, input []int64) {
		for index, number := range input {
			if number == sourceNull {
				output[index] = targetNull
			}
		}
	}
}

func (b *builder) deriveBuckets(source dayfile.Projection, target dayfile.Column) derivation {
	if index := source.FindColumn(dayfile.BucketKind, target.Source); index >= 0 && source.Columns[index].Shift < target.Shift {
		shift, mapNulls := target.Shift-source.Columns[index].Shift, b.newNullMapper(source.Columns[index], target)
		return mapColumn(index, func(output, buckets []int64) {
			for index, bucket := range buckets {
				output[index] = bucket >> shift
			}
			mapNulls(output, buckets)
		})
	}
	grid, mapNulls := b.GetBucketGrid(target), b.newNullMapper(dayfile.Column{Kind: dayfile.ValueKind, Source: target.Source}, target)
	return mapColumn(source.FindColumn(dayfile.ValueKind, target.Source), func(buckets, values []int64) {
		for index, number := range values {
			buckets[index] = grid.GetBucket(number)
		}
		mapNulls(buckets, values)
	})
}

func (b *builder) deriveSlots(source dayfile.Projection, target dayfile.Column) derivation {
	column := source.FindColumn(dayfile.TimeSlotKind, target.Source)
	if column < 0 || target.Width%source.Columns[column].Width != 0 {
		return nil
	}
	factor, mapNulls := target.Width/source.Columns[column].Width, b.newNullMapper(source.Columns[column], target)
	return mapColumn(column, func(output, slots []int64) {
		for index, slot := range slots {
			output[index] = dayfile.GetTimeSlot(slot, factor)
		}
		mapNulls(output, slots)
	})
}

// deriveSums multiplies each cell's value by its count. It takes the indexes of those columns.
func (b *builder) deriveSums(values, counts int, target dayfile.Column) derivation {
	if values < 0 || counts < 0 {
		return nil
	}
	source := b.FindSource(target.Source)
	low, high := source.Min, source.Max
	if target.Kind == dayfile.PositiveSumKind {
		low = 0
	}
	return func(batch cellBatch, buffer *intpack.Buffer) []int64 {
		numbers, factors := batch.ReadColumn(values), batch.ReadColumn(counts)
		for index, number := range numbers {
			product := factors[index]
			if target.Kind != dayfile.ValueCountKind {
				product *= number
			}
			if number < low || number > high {
				product = 0
			}
			buffer[index] = product
		}
		return buffer[:len(numbers)]
	}
}
