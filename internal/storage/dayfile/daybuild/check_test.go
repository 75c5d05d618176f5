package daybuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

func TestCheckerFindsEveryKindOfWrongCell(t *testing.T) {
	source := dayfile.Source{ID: 1, Role: dayfile.MeasureRole, HasSums: true, Max: 100}
	b := &builder{totals: expectedTotals{sums: map[schema.ColumnID]int64{1: 50}}}
	b.Sources, b.RecordCount = []dayfile.Source{source}, 4
	described := newProjection("test", columns{{Kind: dayfile.CodeKind, Source: 2}}, listColumns(dayfile.ValueKind, &source), columns{countColumn})
	compare := func(input, output columnBatch) error {
		before, after := b.newChecker(described, 2), b.newChecker(described, 2)
		before.addFingerprint(input)
		after.addPage(output)
		return after.compare(before)
	}
	rows := columnBatch{{8, 7, 8, 8}, {10, 20, 10, 10}, {1, 1, 1, 1}}
	require.NoError(t, compare(rows, columnBatch{{7, 8}, {20, 10}, {1, 3}}))
	require.ErrorIs(t, compare(rows, columnBatch{{7, 8}, {10, 20}, {3, 1}}), ErrMismatch, "records in other groups, with the right totals")
	// These errors are in the input too, so only the segments' totals reveal them.
	lostRecord, wrongValue := columnBatch{{7, 8}, {30, 10}, {1, 2}}, columnBatch{{7, 8}, {21, 10}, {1, 3}}
	require.ErrorContains(t, compare(lostRecord, lostRecord), "adds up to 3, expected 4")
	require.ErrorContains(t, compare(wrongValue, wrongValue), "adds up to 51, expected 50")
}
