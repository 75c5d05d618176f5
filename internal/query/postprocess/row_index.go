package postprocess

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/value"
)

// hashedBytesPerCheck is the work of a RowIndex between two checks of the context.
const hashedBytesPerCheck = 1 << 20

// RowIndex numbers distinct rows from 0. It copies no key, because many rows may share one long text. The zero RowIndex is empty.
type RowIndex struct {
	rows []row
	// numbers is keyed by a row's hash or, after a collision, by the next free number.
	numbers     map[uint64]int
	hasher      maphash.Hash
	hashedBytes int64
}

// AddRow returns the number of cells, which must not change afterwards. It fails only if ctx is done.
func (x *RowIndex) AddRow(ctx context.Context, cells []value.Value) (number int, isNew bool, err error) {
	x.hasher.Reset()
	for _, cell := range cells {
		maphash.WriteComparable(&x.hasher, cell)
		x.hashedBytes += cellBytes + int64(len(cell.Key))
	}
	if x.hashedBytes >= hashedBytesPerCheck {
		x.hashedBytes, err = 0, cpu.Yield(ctx)
	}
	if x.numbers == nil {
		x.numbers = map[uint64]int{}
	}
	for hash := x.hasher.Sum64(); ; hash++ {
		if number, found := x.numbers[hash]; !found {
			x.numbers[hash], x.rows = len(x.rows), append(x.rows, cells)
			return len(x.rows) - 1, true, err
		} else if slices.Equal(x.rows[number], cells) {
			return number, false, err
		}
	}
}
