package dayfile

import (
	"context"
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/textpack"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// ZoneStartsID is the projection of PlanPart whose only column has the first code of each zone.
const ZoneStartsID = projection.MaxID

// GetHotCodesID returns the projection of Source.HotPart whose only column has the ascending
// codes of one level of hot keys. The part's dictionary whose name is level has their values.
func GetHotCodesID(level int) int { return projection.MaxID - level }

// Dictionary is the values of a coded column.
type Dictionary struct {
	*segment.Dictionary
	file   *File
	source *Source
}

// OpenDictionary returns the dictionary of a column whose role is coded.
func (f *File) OpenDictionary(id schema.ColumnID) *Dictionary {
	source := f.FindSource(id)
	opened := f.openDictionary(source.DictionaryPart, uint32(id))
	if opened.DistinctCount != source.DistinctCount {
		segment.RaiseReadError(errcode.New(errcode.ShardUnavailable,
			"the day file's dictionary of column %d has %d values, expected %d", id, opened.DistinctCount, source.DistinctCount))
	}
	return &Dictionary{Dictionary: opened, file: f, source: source}
}

func (f *File) openDictionary(partIndex int, name uint32) *segment.Dictionary {
	slot := &f.parts.dictionaries[partIndex]
	if slot.Load() == nil {
		opened, err := segment.OpenDictionaryFile(f.openPart(partIndex), f.access)
		segment.RaiseReadError(err)
		slot.CompareAndSwap(nil, opened)
	}
	return slot.Load().OpenDictionary(name, f.access)
}

// ScanKeys yields the index and the value.Key of each of the ascending non-NULL codes, in any order. A key is valid only during
// its step. The heaviest keys lie all over the dictionary, so it takes them from their copies, which share a few pages.
func (d *Dictionary) ScanKeys(codes []uint32) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		remaining, hot := codeList{codes: codes, indexes: make([]int, len(codes))}, codeList{}
		for index := range codes {
			remaining.indexes[index] = index
		}
		if d.source.HotLevelCount > 0 {
			remaining.codes, hot = slices.Clone(codes), codeList{make([]uint32, 0, len(codes)), make([]int, 0, len(codes))}
		}
		for level := 0; level < d.source.HotLevelCount && len(remaining.codes) > 0; level++ {
			if d.moveHotCodes(level, &remaining, &hot); !hot.scanKeys(d.file.openDictionary(d.source.HotPart, uint32(level)), yield) {
				return
			}
		}
		remaining.scanKeys(d.Dictionary, yield)
	}
}

// StreamTexts is ScanKeys for a dictionary of texts. It reads past the page cache, and ignores the hot copies.
func (d *Dictionary) StreamTexts(codes []uint32) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for next, isComplete := 0, true; next < len(codes) && isComplete; {
			chunk := d.FindChunk(int(codes[next]))
			stream, firstCode := segment.TextStream{Column: chunk.Column, FinishRange: func(bitpack.Range) {}}, uint32(chunk.FirstCode)
			for index := next; index < len(codes) && int(codes[index]-firstCode) < chunk.Column.DistinctCount; index++ {
				code := codes[index] - firstCode
				if last, bucketStart := len(stream.Ranges)-1, code-code%textpack.BucketSize; last >= 0 && stream.Ranges[last].Min == bucketStart {
					stream.Ranges[last].Max = code
				} else {
					stream.Ranges = append(stream.Ranges, bitpack.Range{Min: bucketStart, Max: code})
				}
			}
			isComplete = stream.ScanBlocks(func(block segment.TextBlock) bool {
				for ; next < len(codes) && int(codes[next]-firstCode) < block.FirstCode+len(block.Ends); next++ {
					if !yield(next, block.GetText(int(codes[next]-firstCode)-block.FirstCode)) {
						return false
					}
				}
				return true
			})
		}
	}
}

// codeList is ascending codes, each with the index under which its key is yielded.
type codeList struct {
	codes   []uint32
	indexes []int
}

func (l *codeList) add(code uint32, index int) {
	l.codes, l.indexes = append(l.codes, code), append(l.indexes, index)
}

func (l *codeList) scanKeys(dictionary *segment.Dictionary, yield func(int, []byte) bool) bool {
	for position, key := range dictionary.ScanKeys(l.codes) {
		if !yield(l.indexes[position], key) {
			return false
		}
	}
	return true
}

// moveHotCodes removes the codes that the level has from remaining, and replaces the contents of hot by their codes in its dictionary.
func (d *Dictionary) moveHotCodes(level int, remaining, hot *codeList) {
	hotCodes := projection.NewReader(d.file.openPart(d.source.HotPart), d.file.access, GetHotCodesID(level), 1)
	requested, next, firstPosition := *remaining, 0, 0
	*remaining, *hot = codeList{remaining.codes[:0], remaining.indexes[:0]}, codeList{hot.codes[:0], hot.indexes[:0]}
	hotCodes.Scan(context.Background(), nil, func(page *projection.Page) bool {
		var listed []int64
		for offset, last := 0, page.GetBounds(0).Max; next < len(requested.codes) && int64(requested.codes[next]) <= last; next++ {
			if listed == nil {
				listed = page.ReadColumn(0)
			}
			code := requested.codes[next]
			for listed[offset] < int64(code) {
				offset++
			}
			if listed[offset] == int64(code) {
				hot.add(uint32(firstPosition+offset), requested.indexes[next])
			} else {
				remaining.add(code, requested.indexes[next])
			}
		}
		firstPosition += page.CountCells()
		return next < len(requested.codes)
	})
	*remaining = codeList{append(remaining.codes, requested.codes[next:]...), append(remaining.indexes, requested.indexes[next:]...)}
}

// ReadZoneStarts returns the first code of each zone of a column, and then its DistinctCount: zone z is the codes
// in [starts[z], starts[z+1]). The result is read-only, and is nil if the column has no zones.
func (f *File) ReadZoneStarts(id schema.ColumnID) []uint32 {
	source := f.FindSource(id)
	if source.ZoneCount == 0 {
		return nil
	}
	part := f.openPart(PlanPart)
	starts, err := f.parts.zoneStarts.Load(part.GetOwner(), f.access, func() (starts []uint32, _ int, err error) {
		defer segment.RecoverReadError(&err)
		starts = make([]uint32, 0, source.ZoneCount+1)
		reader := projection.NewReader(part, f.access, ZoneStartsID, 1)
		reader.FindPages(context.Background(), nil).WithoutCache().Scan(context.Background(), func(page *projection.Page) bool {
			for _, start := range page.ReadColumn(0) {
				starts = append(starts, uint32(start))
			}
			return true
		})
		return append(starts, uint32(source.DistinctCount)), 4 * cap(starts), nil
	})
	segment.RaiseReadError(err)
	return starts
}
