// Package recordscan selects individual records from a task's segments, for queries without aggregates.
//
// It orders the rows of each segment by their dictionary codes, which have the order of the values, and decodes only the rows that can
// be among the first ones requested. The guarantees of package scan apply.
package recordscan

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/records"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Select returns the matching records that request asks for. It chooses the first records of
// each segment by their codes, which have the order of the values, and decodes only those.
func Select(ctx context.Context, input scan.Input, request *plan.Records) (_ *records.List, err error) {
	defer segment.RecoverReadError(&err)
	selections, err := rowfilter.SelectParts(ctx, input)
	if err != nil {
		return nil, err
	}
	list, matchCount := records.NewList(request, memory.NewAllowance(ctx)), 0
	for _, rows := range selections {
		matchCount += rows.RowCount
	}
	if err := list.CheckCount(matchCount); err != nil {
		return nil, err
	}
	// The segments that may have the first records come first, so that their last one bounds the search of the others.
	if first := list.Order[0]; first.Column.Type != value.Text {
		slices.SortFunc(selections, func(a, b rowfilter.SelectedPart) int {
			minA, maxA := a.Segment.GetColumn(first.Column.ID).GetNumberBounds()
			minB, maxB := b.Segment.GetColumn(first.Column.ID).GetNumberBounds()
			if first.Descending {
				return cmp.Compare(maxB, maxA)
			}
			return cmp.Compare(minA, minB)
		})
	}
	var mutex sync.Mutex
	return list, cpu.ForEach(ctx, len(selections), input.Parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		last := cpu.CallLocked(ctx, &mutex, list.FindLast)
		selected, release := selections[index].LoadRows(ctx, &input)
		defer release()
		sorter := newRecordSorter(selected, list.Order)
		scratch := memory.NewAllowance(ctx)
		defer scratch.Release()
		var indexes []uint32
		if list.PartitionKeyCount == 0 {
			indexes = sorter.findFirstRows(ctx, list.Limit, last)
		} else if indexes, err = findPartitionRows(ctx, selected, list); err != nil {
			return err
		}
		rows, err := sorter.decodeRows(ctx, indexes, scratch)
		if err != nil {
			return err
		}
		cpu.Lock(ctx, &mutex)
		defer mutex.Unlock()
		return list.Add(rows)
	})
}

// recordSorter orders the selected rows of one segment.
type recordSorter struct {
	rows *rowfilter.Selection
	keys []recordKey
}

type recordKey struct {
	plan.ColumnOrder
	column *segment.Column
}

func newRecordSorter(rows *rowfilter.Selection, order []plan.ColumnOrder) *recordSorter {
	sorter := &recordSorter{rows: rows}
	for _, key := range order {
		sorter.keys = append(sorter.keys, recordKey{key, rows.Segment.GetColumn(key.Column.ID)})
	}
	return sorter
}

// getPosition returns the position of a code in the order of the key, from 0 to the code of NULL.
func (k *recordKey) getPosition(code uint32) uint32 {
	nullCode := k.column.GetNullCode()
	switch {
	case code == nullCode && k.NullsFirst:
		return 0
	case code == nullCode:
		return nullCode
	case k.Descending:
		code = nullCode - 1 - code
	}
	return code + uint32(value.EncodeBoolean(k.NullsFirst))
}

// findMaxPosition returns a position after which every value follows cell.
func (k *recordKey) findMaxPosition(cell value.Value) uint32 {
	if !cell.Valid || k.column.DistinctCount == 0 {
		return k.getPosition(k.column.GetNullCode())
	}
	code, _ := k.column.FindCode(cell.Key)
	return k.getPosition(uint32(min(code, k.column.DistinctCount-1)))
}

// candidate is a row with the position of its first key.
type candidate struct{ position, row uint32 }

func (s *recordSorter) compareCandidates(a, b candidate) int {
	order := cmp.Compare(a.position, b.position)
	for index := 1; index < len(s.keys) && order == 0; index++ {
		key := &s.keys[index]
		order = cmp.Compare(key.getPosition(key.column.Codes.Get(int(a.row))), key.getPosition(key.column.Codes.Get(int(b.row))))
	}
	return order
}

// findFirstRows returns, ascending, the indexes of the first limit rows. It may omit those that follow last, unless that is nil.
func (s *recordSorter) findFirstRows(ctx context.Context, limit int, last []value.Value) []uint32 {
	first := &s.keys[0]
	maxPosition := first.column.GetNullCode()
	if last != nil {
		maxPosition = first.findMaxPosition(last[0])
	}
	if s.rows.RowCount > limit && maxPosition > 0 {
		maxPosition = s.boundPosition(ctx, limit, maxPosition)
	}
	// Many rows may tie in the first key, so the candidates are cut back whenever they have doubled.
	var candidates []candidate
	isFull := false
	truncate := func() {
		slices.SortFunc(candidates, s.compareCandidates)
		candidates, isFull = candidates[:limit], true
	}
	s.scanPositions(ctx, maxPosition, func(next candidate) {
		if !isFull || s.compareCandidates(next, candidates[limit-1]) < 0 {
			if candidates = append(candidates, next); len(candidates) > 2*limit+bitpack.BlockSize {
				truncate()
			}
		}
	})
	if len(candidates) > limit {
		truncate()
	}
	rows := make([]uint32, len(candidates))
	for index, chosen := range candidates {
		rows[index] = chosen.row
	}
	slices.Sort(rows)
	return rows
}

// boundPosition returns a position, at most maxPosition, up to which there are at least limit rows or all that can matter.
func (s *recordSorter) boundPosition(ctx context.Context, limit int, maxPosition uint32) uint32 {
	const bucketBits = 12
	var counts [1 << bucketBits]int
	shift := max(bits.Len32(maxPosition)-bucketBits, 0)
	s.scanPositions(ctx, maxPosition, func(next candidate) { counts[next.position>>shift]++ })
	for bucket, count := range counts {
		if limit -= count; limit <= 0 {
			return min(uint32(bucket+1)<<shift-1, maxPosition)
		}
	}
	return maxPosition
}

// scanPositions visits each selected row whose first key has at most maxPosition.
func (s *recordSorter) scanPositions(ctx context.Context, maxPosition uint32, visit func(candidate)) {
	key, nullCode := &s.keys[0], s.keys[0].column.GetNullCode()
	// The kernel tests one range of codes, so it may admit too many where NULL is at the other end of the order.
	codes := bitpack.Range{Max: maxPosition}
	if key.Descending {
		codes = bitpack.Range{Min: nullCode - min(maxPosition+1, nullCode), Max: nullCode}
	} else if key.NullsFirst && key.column.NullCount > 0 {
		codes.Max = nullCode
	}
	var buffer rowfilter.CodeBuffer
	for block, selected := range s.rows.ScanBlocksUntilDone(ctx) {
		mask := *selected
		if key.column.Codes.Match(block, codes, &mask); mask.IsEmpty() {
			continue
		}
		matches := buffer.ReadCodes(key.column, block, &mask)
		for wordIndex, word := range mask {
			for ; word != 0; word, matches = word&(word-1), matches[1:] {
				if position := key.getPosition(matches[0]); position <= maxPosition {
					visit(candidate{position, uint32(block*bitpack.BlockSize + 64*wordIndex + bits.TrailingZeros64(word))})
				}
			}
		}
	}
}

// decodeRows returns the cells of all keys for each of rows. It decodes each distinct value once, in the order of its dictionary.
func (s *recordSorter) decodeRows(ctx context.Context, rows []uint32, scratch *memory.Allowance) ([][]value.Value, error) {
	width := len(s.keys)
	byteCount := len(rows) * width * records.CellBytes
	if err := scratch.Cover(int64(byteCount)); err != nil {
		return nil, err
	}
	cells, items, buffer := make([]value.Value, len(rows)*width), make([]radix.Item, len(rows)), make([]radix.Item, len(rows))
	for keyIndex, key := range s.keys {
		var page bitpack.Array
		for index, row := range rows {
			if index == 0 || row/segment.PageValues != rows[index-1]/segment.PageValues {
				page = key.column.Codes.ReadPage(int(row / segment.PageValues))
			}
			items[index] = radix.Item{Key: uint64(page.Get(int(row % segment.PageValues))), Index: uint32(index)}
		}
		radix.Sort(items, buffer)
		reader, cell, previousCode := key.column.NewTextReader(), value.Value{}, key.column.GetNullCode()
		for _, item := range items {
			code := uint32(item.Key)
			if code == key.column.GetNullCode() {
				break
			}
			if code != previousCode {
				if previousCode = code; key.column.IsText() {
					cell = value.NewText(string(reader.ReadText(code)))
				} else {
					cell = value.NewInt(key.column.GetNumber(code))
				}
				byteCount += len(cell.Key)
				if err := scratch.Cover(int64(byteCount)); err != nil {
					return nil, err
				}
			}
			cells[int(item.Index)*width+keyIndex] = cell
		}
		if err := cpu.Yield(ctx); err != nil {
			return nil, err
		}
	}
	return slices.Collect(slices.Chunk(cells, width)), nil
}
