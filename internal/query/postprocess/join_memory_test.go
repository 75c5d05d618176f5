package postprocess

import (
	"fmt"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

func newNumberRows(rowCount int) (rows []row) {
	for number := range int64(rowCount) {
		rows = append(rows, row{value.NewInt(number)})
	}
	return rows
}

func TestUnmatchedRightRowsOfAJoinAreReserved(t *testing.T) {
	const leftWidth, rightRowCount = 200, 2000
	reservation := memory.NewBudget(16<<20).NewReservation(memory.Query, "the result")
	join := &Join{LeftWidth: leftWidth, RightWidth: 1, Condition: expression.NewBoolean(false), KeepsLeft: true, KeepsRight: true}
	joined, err := join.Apply(memory.WithReservation(t.Context(), reservation), []row{make(row, leftWidth)}, newNumberRows(rightRowCount))
	if errcode.Get(err) == errcode.TooLarge {
		err = nil
	}
	if byteCount := int64(len(joined)*(leftWidth+1)) * int64(unsafe.Sizeof(value.Value{})); byteCount > reservation.GetBytes() {
		err = fmt.Errorf("the joined rows exceed their reservation: %d bytes, %d reserved", byteCount, reservation.GetBytes())
	}
	require.NoError(t, err)
}
