package segment

import (
	"bytes"
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// FindSlimmableColumn returns a column whose texts both s and dictionaries store, or 0.
func (s *Segment) FindSlimmableColumn(dictionaries *DictionaryFile) schema.ColumnID {
	for _, name := range dictionaries.names {
		if stored := s.getStoredColumn(schema.ColumnID(name)); stored.IsText() && stored.DistinctCount > 0 && !s.isSlim() {
			return stored.GetID()
		}
	}
	return 0
}

// newSlimFilter returns whether a slim segment has a section in common with its original.
func newSlimFilter(column schema.ColumnID) func(pagefile.Tag) bool {
	return func(tag pagefile.Tag) bool {
		// These indexes serve filters on whole segments, which the projections answer. See journal/cut-hours.md.
		switch sectionKind(tag >> 32) {
		case subsetsSection, levelsSection, lightHistogramsSection, termDirectoriesSection, rankedCodesSection, rankedCountsSection:
			return false
		}
		switch tag &^ compressedFlag {
		case newTag(column, textChunksSection), newTag(column, textTablesSection), newTag(column, textPagesSection), newTag(column, externalCodesSection):
			return false
		}
		return true
	}
}

// WriteSlim writes source without the texts of its FindSlimmableColumn, and without some optional indexes, to output, which the caller then finishes.
func WriteSlim(ctx context.Context, output *pagefile.Writer, source *Segment, dictionaries *DictionaryFile) (err error) {
	defer RecoverReadError(&err)
	column := source.getStoredColumn(source.FindSlimmableColumn(dictionaries))
	dictionary := dictionaries.OpenDictionary(uint32(column.GetID()), source.access)
	pages, encoder, texts := output.AddSection(newTag(column.GetID(), externalCodesSection)|compressedFlag), new(gapEncoder), column.NewTextReader()
	var externalCodes []int64
	var page []byte
	code, text := 0, texts.ReadText(0)
	for externalCode, externalText := range dictionary.ScanAllKeys() {
		if externalCode%valuesPerYield == 0 && cpu.Yield(ctx) != nil {
			return ctx.Err()
		}
		if !bytes.Equal(text, externalText) {
			continue
		}
		externalCodes, code = append(externalCodes, int64(externalCode)), code+1
		if len(externalCodes) == numberPageSize || code == column.DistinctCount {
			page, externalCodes = encoder.appendPage(page[:0], externalCodes), externalCodes[:0]
			pages.AddPage(page)
		}
		if code == column.DistinctCount {
			pages.Flush()
			return output.CopySections(source.file, newSlimFilter(column.GetID()), func() error { return cpu.Yield(ctx) })
		}
		text = texts.ReadText(uint32(code))
	}
	return fmt.Errorf("the dictionary lacks the text with code %d of column %d", code, column.GetID())
}

// CompareSlim fails unless slim has the rows of original: every text of column must be equal
// when it is read as queries do, and all other sections must have equal digests.
func CompareSlim(ctx context.Context, original, slim *Segment, column schema.ColumnID) (err error) {
	defer RecoverReadError(&err)
	var digests [2]uint64
	for index, compared := range []*Segment{original, slim} {
		if digests[index], err = compared.file.ComputeContentDigest(newSlimFilter(column), func() error { return cpu.Yield(ctx) }); err != nil {
			return err
		}
	}
	if digests[0] != digests[1] {
		return fmt.Errorf("sections of the slim segment have the digest %016x, expected %016x", digests[1], digests[0])
	}
	expected := original.getStoredColumn(column)
	expectedTexts := expected.NewTextReader()
	for code, text := range slim.getStoredColumn(column).ScanTexts(0, expected.DistinctCount) {
		if code%valuesPerYield == 0 && cpu.Yield(ctx) != nil {
			return ctx.Err()
		}
		if !bytes.Equal(text, expectedTexts.ReadText(uint32(code))) {
			return fmt.Errorf("slim segment has another text with code %d of column %d", code, column)
		}
	}
	return nil
}
