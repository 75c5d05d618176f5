package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

func TestRandomTableIDIsNotIssuedTwice(t *testing.T) {
	const nonce = 2*randomTableIDCount - 1 // It selects the highest ID.
	isIssued := map[schema.TableID]bool{}
	createAndPurge := func(f *fixture) {
		id := run[*catalog.Table](f, &CreateTable{Name: "staging", Columns: testColumns, Nonce: nonce}).Schema.ID
		require.NotContains(t, isIssued, id)
		require.True(t, minRandomTableID <= id && id < minRandomTableID+randomTableIDCount)
		isIssued[id] = true
		run[any](f, &DropTable{Name: "staging"})
		run[any](f, &PurgeTable{Name: "staging", IsDropped: true})
	}
	source := newFixture(t, 2, nil)
	createAndPurge(source)
	createAndPurge(source)
	target := newEmptyFixture(t, 2, source.now)
	target.restorePairs(source.exportPairs())
	createAndPurge(target)
}

func TestRestoreRefusesATableOrViewThatATokenOfTheTargetWouldMatch(t *testing.T) {
	for name, commands := range map[string][]Command{
		"table": {&CreateTable{Name: "bills", Columns: testColumns}, &DropTable{Name: "bills"}, &PurgeTable{Name: "bills", IsDropped: true}},
		"view":  {&CreateView{View: schema.View{Name: "bills"}}, &DropView{Name: "bills"}},
	} {
		t.Run(name, func(t *testing.T) {
			// Without a nonce, both clusters issue the same ID at the same revision, as earlier releases did.
			source, target := newFixtureWithTable(t, 2, nil, "other"), newFixture(t, 2, nil)
			target.now = target.now.Add(time.Second)
			for _, f := range []*fixture{source, target} {
				run[any](f, commands[0])
				f.takeSnapshot()
			}
			ownPairs := target.exportPairs()
			run[any](target, &DropTable{Name: testTable})
			run[any](target, &PurgeTable{Name: testTable, IsDropped: true})
			for _, command := range commands[1:] {
				run[any](target, command)
			}
			for range 2 {
				require.Equal(t, errcode.Conflict, errcode.Get(target.checkBackup(source.exportPairs())))
				require.NoError(t, target.checkBackup(ownPairs))
				target.requireError(errcode.Conflict, &FinishRestore{Attempt: target.stagePairs(source.exportPairs())})
			}
			target.restorePairs(ownPairs)
		})
	}
}

func (f *fixture) checkBackup(pairs []kv.Pair) error {
	require.True(f.t, f.machine.HasCountedIDs(f.store))
	return f.machine.CheckBackupIdentities(f.store, ReadBackupIdentities(slices.Values(pairs)))
}

func TestUndropRefusesANameThatATokenOfTheTargetWouldMatch(t *testing.T) {
	source := newFixture(t, 2, nil)
	target := newEmptyFixture(t, 2, source.now.Add(time.Second))
	target.restorePairs(source.exportPairs())
	target.takeSnapshot()
	run[any](target, &DropTable{Name: testTable})
	target.requireError(errcode.Conflict, &UndropTable{Name: testTable, NewName: "purged"})
	run[any](target, &UndropTable{Name: testTable, NewName: "other"})
	run[any](target, &DropTable{Name: "other"})
	run[any](target, &UndropTable{Name: "other", NewName: testTable})
}
