package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestGeneratedColumnsOfAnEarlierEvaluatorGetNewIDsOnce(t *testing.T) {
	columns := []schema.Column{
		{Name: "url", Type: value.Text},
		{Name: "outdated", Type: value.Text, GeneratedAs: "lower(url)"},
		{Name: "current", Type: value.Text, GeneratedAs: "upper(url)", EvaluatorVersion: schema.EvaluatorVersion},
	}
	for name, upgrade := range map[string]func(*fixture){
		"upgrade": func(f *fixture) { f.machine.HasUpgradedTables = false },
		"restore": func(f *fixture) { f.machine.HasUpgradedTables = false; f.restoreBackup(0) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, nil)
			require.NoError(t, f.applyVersion2(0, &CreateTable{Name: "old", Columns: columns, Layout: schema.Layout{KeyColumn: 2, ClusterColumn: 1}}).err)
			require.NoError(t, f.applyVersion2(0, &DropTable{Name: "old"}).err)
			upgrade(f)
			run[any](f, &UndropTable{Name: "old"})
			f.restoreBackup(0)
			migrated := run[*catalog.Table](f, &AddColumn{Table: "old", Column: schema.Column{Name: "added", Type: value.Text}}).Schema

			expected := slices.Concat(columns, []schema.Column{{ID: 5, Name: "added", Type: value.Text}})
			expected[0].ID, expected[1].ID, expected[2].ID = 1, 4, 3
			expected[1].EvaluatorVersion, expected[1].HasOlderRecords, expected[1].AcceptsFixedOffsets = schema.EvaluatorVersion, true, true
			require.Equal(t, expected, migrated.Columns)
			require.Equal(t, schema.Layout{KeyColumn: 4, ClusterColumn: 1}, migrated.Layout)
		})
	}
}

func TestCommitOfAnEarlierReleaseIsAppliedBeforeGeneratedColumnsMigrate(t *testing.T) {
	f := newFixture(t, 2, nil)
	require.NoError(t, f.applyVersion2(0, &AddColumn{Table: testTable, Column: schema.Column{Name: "outdated", Type: value.Text, GeneratedAs: "'a'"}}).err)
	group := &catalog.Group{Extent: f.openExtent(0).Extent, Definition: f.describeTable().Schema.ComputeDigest(), Batches: make([]catalog.BatchSummary, 1)}
	f.machine.HasUpgradedTables = false
	for _, step := range []struct {
		version  int
		expected catalog.CommitStatus
	}{{version3, catalog.Committed}, {version4, catalog.StaleDefinition}} {
		proposal := Proposal{Time: f.now, Command: &CommitGroups{Groups: []*catalog.Group{group}}, Version: step.version}
		require.Equal(t, step.expected, f.machine.Apply(f.store, proposal.Encode()).(Result).value.([]*catalog.CommitReply)[0].Status)
		group.Start++
	}
}
