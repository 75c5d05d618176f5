package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// fillTable adds as many columns as the table can have, and returns the IDs of the first and the last.
func (f *fixture) fillTable() (first, last schema.ColumnID) {
	var columns []schema.Column
	for index := len(testColumns); index < catalog.MaxColumnCount; index++ {
		columns = run[*catalog.Table](f, &AddColumn{Table: testTable, Column: schema.Column{Name: fmt.Sprint(index), Type: value.Text}}).Schema.Columns
	}
	return columns[len(testColumns)].ID, columns[len(columns)-1].ID
}

func newRecoveredFixture(t *testing.T, recoveryCount int) *fixture {
	f := newFixture(t, 2, nil)
	for range recoveryCount {
		f.machine.StartGeneration(f.store, 1)
		f.register(0)
		f.restart(t)
	}
	return f
}

func TestRecoveryIssuesNoLostColumnID(t *testing.T) {
	var lastLostID schema.ColumnID
	for recoveryCount := range 3 {
		first, last := newRecoveredFixture(t, recoveryCount).fillTable()
		require.Greater(t, first, lastLostID)
		lastLostID = last
	}
	_, last := newRecoveredFixture(t, 500).fillTable()
	require.Less(t, last, schema.FirstComputedID)
}
