package daybuild

import (
	"fmt"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyDictionaryHeader is the header of dayfile.KeyDictionaryPart. It names no plan, so the part is the same on every replica.
type keyDictionaryHeader struct {
	Column     schema.ColumnID   `cbor:"1,keyasint"`
	BatchCount snapshot.Sequence `cbor:"2,keyasint"`
}

// writeDictionaries merges the dictionaries of all coded columns, and writes those of their parts that are missing, including the plan.
// It sets codeMaps and the zones. storedKeyColumn is 0, or the column of the existing key dictionary.
func (b *builder) writeDictionaries(storedKeyColumn schema.ColumnID) (parts []dayfile.PartReference) {
	b.codeMaps = b.writeScratchFile(func(maps *pagefile.Writer) {
		maps.SkipBuffering()
		if key := b.FindRole(dayfile.KeyRole); key != nil {
			zones := newZoneCollector(key.Type)
			id := b.ensureDictionaryPart(dayfile.KeyDictionaryPart, key.ID == storedKeyColumn, maps, zones.addKey, func(output *pagefile.Writer) {
				dayfile.WriteHeader(output, keyDictionaryHeader{Column: key.ID, BatchCount: b.BatchCount})
			})
			b.zoneStarts = zones.chooseStarts(key.DistinctCount / b.MinZoneKeys)
			key.ZoneCount, parts = len(b.zoneStarts), append(parts, dayfile.PartReference{Index: dayfile.KeyDictionaryPart, ID: id})
		}
		b.planID = b.ensureDictionaryPart(dayfile.PlanPart, b.planID != 0, maps, nil, func(output *pagefile.Writer) {
			writeCodes(output, dayfile.ZoneStartsID, b.zoneStarts)
			dayfile.WriteHeader(output, b.plan)
		})
		parts = append(parts, dayfile.PartReference{Index: dayfile.PlanPart, ID: b.planID})
		for _, source := range b.listRole(dayfile.IdentifierRole) {
			stored, _ := b.openDerivedPart(source.DictionaryPart)
			id := b.ensureDictionaryPart(source.DictionaryPart, stored != nil, maps, nil, func(output *pagefile.Writer) {
				dayfile.WriteHeader(output, partHeader{PlanID: b.planID})
			})
			parts = append(parts, dayfile.PartReference{Index: source.DictionaryPart, ID: id})
		}
	})
	return parts
}

// writeCodes writes a projection of one column.
func writeCodes(output *pagefile.Writer, id int, codes []uint32) {
	writer, column := projection.NewWriter(output, id, projection.Format{ColumnCount: 1}), make([]int64, len(codes))
	for index, code := range codes {
		column[index] = int64(code)
	}
	writer.Append([][]int64{column})
	writer.Finish()
}

// ensureDictionaryPart merges the dictionaries of one part, and returns its ID. Unless the part isStored, it
// writes them, and then what finishPart adds. onKey, which may be nil, receives each key.
func (b *builder) ensureDictionaryPart(index int, isStored bool, maps *pagefile.Writer, onKey func([]byte), finishPart func(*pagefile.Writer)) uint64 {
	var sources []*dayfile.Source
	for position := range b.Sources {
		if source := &b.Sources[position]; source.Role.IsCoded() && source.DictionaryPart == index {
			sources = append(sources, source)
		}
	}
	mergeAll := func(writer *segment.DictionaryWriter) {
		for _, source := range sources {
			b.mergeDictionary(source, writer, maps, onKey)
		}
	}
	if isStored {
		mergeAll(nil)
	} else {
		b.writePart(index, func(output *pagefile.Writer) {
			writer := segment.NewDictionaryWriter(b.ctx, output)
			mergeAll(writer)
			writer.Finish()
			finishPart(output)
		})
	}
	for _, source := range sources {
		if storedCount := b.openDictionary(source).DistinctCount; storedCount != source.DistinctCount {
			segment.RaiseReadError(fmt.Errorf("%w: the dictionary of column %d has %d values, and the segments have %d", ErrMismatch, source.ID, storedCount, source.DistinctCount))
		}
	}
	return b.requirePart(index).GetID()
}

func (b *builder) requirePart(index int) *pagefile.Reader {
	part, err := b.storage.OpenPart(index)
	if segment.RaiseReadError(err); part == nil {
		segment.RaiseReadError(errPartVanished)
	}
	return part
}

func (b *builder) openDictionary(source *dayfile.Source) *segment.Dictionary {
	file, err := segment.OpenDictionaryFile(b.requirePart(source.DictionaryPart), b.access)
	segment.RaiseReadError(err)
	return file.OpenDictionary(uint32(source.ID), nil)
}

// getCodeMapTag returns the section of codeMaps that has the new code of each of a segment's codes, in pages of intpack.MaxCount.
func getCodeMapTag(id schema.ColumnID, segmentIndex int) pagefile.Tag {
	return pagefile.Tag(id)<<32 | pagefile.Tag(segmentIndex)
}

// codeMapWriter collects the next page of one section of codeMaps.
type codeMapWriter struct {
	section *pagefile.SectionWriter
	codes   intpack.Buffer
	count   int
}

// mergeDictionary sets the DistinctCount of source, and writes its code maps. writer and onKey may be nil.
func (b *builder) mergeDictionary(source *dayfile.Source, writer *segment.DictionaryWriter, maps *pagefile.Writer, onKey func([]byte)) {
	// Shorter texts, such as addresses, are seldom searched by a pattern.
	const minPatternLength = 20
	columns, mapWriters, keyBytes := make([]*segment.Column, len(b.input.Segments)), make([]codeMapWriter, len(b.input.Segments)), 0
	for index, each := range b.input.Segments {
		columns[index], mapWriters[index].section = each.GetColumn(source.ID), maps.AddSection(getCodeMapTag(source.ID, index))
		keyBytes = max(keyBytes, columns[index].GetMeanKeyBytes())
	}
	if writer != nil {
		writer.BeginDictionary(segment.DictionaryOptions{
			Name: uint32(source.ID), Type: source.Type, ChunkSize: b.options.DictionaryChunkSize,
			HasPatternIndexes: source.Type == value.Text && (source.Role == dayfile.KeyRole || keyBytes >= minPatternLength),
		})
	}
	var encoder intpack.Encoder
	var page []byte
	writePage := func(w *codeMapWriter) {
		page, w.count = encoder.Append(page[:0], &w.codes, w.count), 0
		w.section.AddPage(page)
		segment.RaiseReadError(maps.Err())
	}
	source.DistinctCount = 0
	segment.MergeValues(b.ctx, columns, func(key []byte) {
		if source.DistinctCount++; writer != nil {
			writer.AddKey(key)
		}
		if onKey != nil {
			onKey(key)
		}
	}, func(index int) {
		w := &mapWriters[index]
		if w.codes[w.count], w.count = int64(source.DistinctCount-1), w.count+1; w.count == intpack.MaxCount {
			writePage(w)
		}
	})
	for index := range mapWriters {
		writePage(&mapWriters[index])
		mapWriters[index].section.Flush()
	}
}

// readCodeMap returns the new code of each code of a segment's column, including that of NULL, in the memory of buffer.
func (b *builder) readCodeMap(buffer []uint32, source *dayfile.Source, segmentIndex int) []uint32 {
	codeCount, codes := b.input.Segments[segmentIndex].GetColumn(source.ID).DistinctCount, buffer[:0]
	var decoder intpack.Decoder
	decoded := intpack.TakeBuffer()
	defer intpack.ReleaseBuffers(decoded)
	segment.RaiseReadError(b.codeMaps.FindSection(getCodeMapTag(source.ID, segmentIndex)).ScanPages(b.access, func(page []byte) {
		count := min(codeCount-len(codes), intpack.MaxCount)
		decoder.Decode(page, count, decoded)
		for _, code := range decoded[:count] {
			codes = append(codes, uint32(code))
		}
		b.yield()
	}))
	return append(codes, uint32(source.DistinctCount))
}
