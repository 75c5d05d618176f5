package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestEarlyPurgeWaitsForTheDeletesOfThePreviousOne(t *testing.T) {
	f := newFixture(t, 2, nil)
	for _, name := range []string{"first", "second"} {
		f.table = run[*catalog.Table](f, &CreateTable{Name: name, Columns: testColumns}).Schema.ID
		f.writeExtent(0)
		run[any](f, &DropTable{Name: name})
	}
	planPurge := func() *PlannedPurge { return f.machine.PlanEarlyPurge([]snapshot.WorkerID{0}, f.now.UnixMicro()) }
	run[any](f, planPurge().Command)
	require.Nil(t, planPurge())
	f.applyRetentionPlan()
	require.Equal(t, "second", planPurge().TableName)
}
