// Package projection stores a sorted table of int64 columns in a page file, and scans it with conditions.
// docs/internals/day-files.md describes its use.
//
// A page holds all columns of up to MaxPageCells cells, so a point lookup is one read. Each column is decoded alone.
//
//	page  cell count (2) | end offset of each column (4 each) | an intpack sequence per column
//
// Consecutive pages form a chunk, which is one section, so that a lookup loads only a short page index. A directory is
// a page whose cells describe other pages: the minimum and the maximum of each column, and then the number of cells.
// The first section of a projection has the directory of each chunk, and last the root: the directory of those directories.
package projection

import (
	"encoding/binary"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

const (
	// MaxPageCells is the largest number of cells in a page.
	MaxPageCells = intpack.MaxCount
	// MaxID is the largest ID of a projection within a file.
	MaxID = 1<<14 - 1
)

// Range is the values v with Min <= v <= Max.
type Range struct{ Min, Max int64 }

// getDirectoryTag returns a tag of column 65,535, which no segment has, so that a file can also hold dictionaries.
func getDirectoryTag(id int) pagefile.Tag { return 0xffff<<48 | pagefile.Tag(id)<<32 }

func getChunkTag(id, chunk int) pagefile.Tag { return getDirectoryTag(id) + 1 + pagefile.Tag(chunk) }

const cellCountBytes, offsetBytes = 2, 4

// encodePage returns the page of the first cellCount values of columns, in the memory of buffer.
func encodePage(buffer []byte, encoder *intpack.Encoder, columns []*intpack.Buffer, cellCount int, isDouble []bool) []byte {
	page := append(binary.LittleEndian.AppendUint16(buffer[:0], uint16(cellCount)), make([]byte, offsetBytes*len(columns))...)
	for index, values := range columns {
		if index < len(isDouble) && isDouble[index] {
			page = encoder.AppendDoubles(page, values, cellCount)
		} else {
			page = encoder.Append(page, values, cellCount)
		}
		binary.LittleEndian.PutUint32(page[cellCountBytes+offsetBytes*index:], uint32(len(page)))
	}
	return page
}

// getColumnData returns the sequence of one column of a page.
func getColumnData(page []byte, column, columnCount int) []byte {
	offsets, start := page[cellCountBytes:], uint32(cellCountBytes+offsetBytes*columnCount)
	if column > 0 {
		start = binary.LittleEndian.Uint32(offsets[offsetBytes*(column-1):])
	}
	return page[start:binary.LittleEndian.Uint32(offsets[offsetBytes*column:])]
}
