package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

func TestNewRejectsTableFollowsTheRetentionUntilItHasItsOwn(t *testing.T) {
	name := schema.GetRejectsTableName(testTable)
	for description, testCase := range map[string]struct {
		version    int
		columns    []schema.Column
		isFollower bool
	}{
		"new table":                                     {formatVersion, schema.RejectsColumns, true},
		"table of release 0.3.0":                        {version3, schema.RejectsColumns, false},
		"other table with the name":                     {formatVersion, testColumns, false},
		"other table with the name and the time column": {formatVersion, schema.RejectsColumns[:2], false},
	} {
		f := newFixture(t, 2, nil)
		requireRetention := func(followed, own time.Duration) {
			f.restart(t)
			if testCase.isFollower {
				own = followed
			}
			rejects := f.machine.tablesByName[name]
			require.Equal(t, own, rejects.Definition.Retention, description)
			require.Equal(t, own != 0, rejects.getCutoff(f.now.UnixMicro()) != noCutoff, description)
		}
		run[any](f, &SetRetention{Table: testTable, Retention: time.Hour})
		f.machine.Apply(f.store, Proposal{Time: f.now, Version: testCase.version, Command: &CreateTable{Name: name, Columns: testCase.columns}}.Encode())
		requireRetention(time.Hour, 0)
		run[any](f, &SetRetention{Table: testTable, Retention: 2 * time.Hour})
		requireRetention(2*time.Hour, 0)
		run[any](f, &DropTable{Name: testTable})
		requireRetention(2*time.Hour, 0)
		run[any](f, &CreateTable{Name: testTable, Columns: testColumns})
		requireRetention(0, 0)
		run[any](f, &SetRetention{Table: name, Retention: time.Minute})
		run[any](f, &SetRetention{Table: testTable, Retention: 3 * time.Hour})
		requireRetention(time.Minute, time.Minute)
	}
}

func TestSharedRejectsTableHasTheLongestRetentionOfItsOwners(t *testing.T) {
	f, name := newFixture(t, 2, nil), schema.GetRejectsTableName(testTable)
	run[any](f, &CreateTable{Name: name, Columns: schema.RejectsColumns})
	for index, step := range []struct {
		command  Command
		expected time.Duration
	}{
		{&DropTable{Name: testTable}, 0},
		{&CreateTable{Name: testTable, Columns: testColumns}, 0},
		{&SetRetention{Table: testTable, Retention: time.Hour}, 0},
		{&UndropTable{Name: testTable, NewName: "renamed"}, 0},
		{&SetRetention{Table: "renamed", Retention: 3 * time.Hour}, 3 * time.Hour},
		{&SetRetention{Table: testTable, Retention: 4 * time.Hour}, 4 * time.Hour},
		{&SetRetention{Table: testTable, Retention: 2 * time.Hour}, 3 * time.Hour},
		{&DropTable{Name: "renamed"}, 3 * time.Hour},
		{&PurgeTable{Name: "renamed", IsDropped: true}, 2 * time.Hour},
		{&DropTable{Name: testTable}, 2 * time.Hour},
		{&PurgeTable{Name: testTable, IsDropped: true}, 2 * time.Hour},
	} {
		run[any](f, step.command)
		f.restart(t)
		require.Equal(t, step.expected, f.machine.tablesByName[name].Definition.Retention, "step %d", index)
	}
}

func TestRenamedRejectsTableKeepsItsRetention(t *testing.T) {
	f, name := newFixture(t, 2, nil), schema.GetRejectsTableName(testTable)
	run[any](f, &CreateTable{Name: name, Columns: schema.RejectsColumns})
	run[any](f, &DropTable{Name: name})
	run[any](f, &UndropTable{Name: name, NewName: "evidence"})
	run[any](f, &SetRetention{Table: testTable, Retention: time.Hour})
	require.Zero(t, f.machine.tablesByName["evidence"].Definition.Retention)
}

func TestErasureKeepsTheReceiptOfAnotherTableThatHadTheName(t *testing.T) {
	f := newFixture(t, 2, nil)
	run[any](f, &CreateTable{Name: "next", Columns: testColumns})
	before, receiptByName := f.takeSnapshot(), map[string]ReceiptID{}
	for index, name := range []string{testTable, "next"} {
		receiptByName[name] = ReceiptID{Time: uint64(f.now.UnixMicro()), Nonce: 1<<31 + uint32(index)}
		body := wire.Marshal(map[int]any{3: name, 7: fmt.Sprint(before.ID), 10: [][]string{{"row"}}})
		run[any](f, &StoreReceiptPart{ID: receiptByName[name], Body: body})
	}
	for _, command := range []Command{
		&DropTable{Name: testTable}, &UndropTable{Name: testTable, NewName: "previous"},
		&DropTable{Name: "next"}, &UndropTable{Name: "next", NewName: testTable},
		&DropTable{Name: testTable}, &PurgeTable{Name: testTable, IsDropped: true},
	} {
		run[any](f, command)
	}
	found, _ := f.machine.SearchReceipts(f.store, f.machine.ListErasures(f.store, false), ReceiptID{}, func(sql string) string { return sql })
	require.Equal(t, []ReceiptID{receiptByName["next"]}, found)
}

func TestErasureAfterTheUndoPeriodFindsEveryReceiptOfTheTableOnly(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeExtent(0)
	before := f.takeSnapshot()
	run[any](f, &DropTable{Name: testTable})
	successor := run[*catalog.Table](f, &CreateTable{Name: testTable, Columns: testColumns}).Schema.ID
	after := f.takeSnapshot()

	// The SQL of these receipts is only the name of their table. A table ID of 0 is a receipt of an earlier release.
	var expected []ReceiptID
	bodies := map[ReceiptID]map[int]any{}
	for index := range 3 * searchedReceiptCount {
		testCase := []struct {
			sql      string
			taken    catalog.Snapshot
			table    schema.TableID
			isErased bool
		}{
			{testTable, before, f.table, true}, {testTable, before, 0, true},
			{testTable, after, successor, false}, {testTable, after, 0, false}, {"other", before, 0, false},
		}[index%5]
		id := ReceiptID{Time: uint64(f.now.UnixMicro()), Nonce: 1<<31 + uint32(index)}
		bodies[id] = map[int]any{3: testCase.sql, 7: fmt.Sprint(testCase.taken.ID), 10: [][]string{{"row"}}, 12: strings.Repeat("d", 50), 110: testCase.table}
		for partIndex, part := range slices.Collect(slices.Chunk(wire.Marshal(bodies[id]), 40)) {
			run[any](f, &StoreReceiptPart{ID: id, Index: partIndex, Body: part})
		}
		if testCase.isErased {
			expected = append(expected, id)
			delete(bodies[id], receiptRowsKey)
		}
	}
	f.now = f.now.Add(2 * catalog.UndoPeriod)
	f.enforceRetention()
	require.Empty(t, f.machine.ListErasures(f.store, false), "only an explicit purge erases")

	run[any](f, &PurgeTable{Name: testTable, IsDropped: true})
	f.restart(t)
	erasures := f.machine.ListErasures(f.store, true)
	var found []ReceiptID
	for next := new(ReceiptID); next != nil; {
		var page []ReceiptID
		page, next = f.machine.SearchReceipts(f.store, erasures, *next, func(sql string) string { return sql })
		found = append(found, page...)
	}
	require.Equal(t, expected, found)
	run[any](f, &RemoveReceiptRows{Receipts: found, Finished: erasures})
	for id, body := range bodies {
		require.Equal(t, wire.Marshal(body), FindReceipt(f.store, id))
	}
	require.Empty(t, f.machine.ListErasures(f.store, false))
}

func TestFinalSearchWaitsForTheDeletionOfThePurgedExtents(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeExtent(0)
	run[any](f, &DropTable{Name: testTable})
	run[any](f, &PurgeTable{Name: testTable, IsDropped: true})
	require.Len(t, f.machine.ListErasures(f.store, false), 1)
	require.Empty(t, f.machine.ListErasures(f.store, true))
	f.enforceRetention()
	require.Len(t, f.machine.ListErasures(f.store, true), 1)
}
