package state

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/loadtag"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// parseKeyPrefixes returns the constants of type keyPrefix in the package's source.
func parseKeyPrefixes(t *testing.T) map[string]keyPrefix {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	prefixes := map[string]keyPrefix{}
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			spec, isValue := node.(*ast.ValueSpec)
			if !isValue {
				continue
			}
			if typeName, isName := spec.Type.(*ast.Ident); isName && typeName.Name == "keyPrefix" {
				text, err := strconv.Unquote(spec.Values[0].(*ast.BasicLit).Value)
				require.NoError(t, err)
				prefixes[spec.Names[0].Name] = keyPrefix(text[0])
			}
		}
	}
	return prefixes
}

func TestEveryKeyPrefixAndHeaderFieldHasARestorePolicy(t *testing.T) {
	namesByPrefix := map[keyPrefix]string{}
	for name, prefix := range parseKeyPrefixes(t) {
		if strings.HasPrefix(name, "version1") || strings.HasSuffix(name, "SweptPrefix") {
			continue // No record of the current version has them.
		}
		require.Contains(t, policiesByPrefix, prefix, "%s needs an entry in policiesByPrefix", name)
		require.NotContains(t, namesByPrefix, prefix, "%s has the value of %s", name, namesByPrefix[prefix])
		namesByPrefix[prefix] = name
	}
	require.Len(t, namesByPrefix, len(policiesByPrefix))

	var fieldNames []string
	for field := range reflect.TypeFor[header]().Fields() {
		fieldNames = append(fieldNames, field.Name)
	}
	require.ElementsMatch(t, fieldNames, slices.Collect(maps.Keys(policiesByHeaderField)))
}

// restorePairs runs a whole attempt.
func (f *fixture) restorePairs(pairs []kv.Pair) {
	run[any](f, &FinishRestore{Attempt: f.stagePairs(pairs)})
}

func TestRestoreAppliesThePolicyOfEachPrefix(t *testing.T) {
	// Commands decode the records with these prefixes, or FinishRestore deletes them, so other tests cover them.
	decodedPrefixes := []keyPrefix{formerNamePrefix, viewPrefix, workerPrefix, requestPrefix, placementPrefix, undoPrefix}
	for prefix, policy := range policiesByPrefix {
		if policy == keepBackupInMemory || slices.Contains(decodedPrefixes, prefix) {
			continue
		}
		source := newFixture(t, 2, nil)
		target := newEmptyFixture(t, 2, source.now)
		target.twin = nil
		targetKey, failedKey, backupKey := newKey(prefix, 101), newKey(prefix, 102), newKey(prefix, 103)
		target.store.Put(targetKey, nil)
		target.stagePairs([]kv.Pair{{Key: failedKey}})
		// A backup of an earlier release can have records that are no longer exported.
		target.restorePairs(append(source.exportPairs(), kv.Pair{Key: backupKey}))
		require.Equal(t, policy == keepTarget || policy == keepBoth, target.store.Get(targetKey) != nil, "prefix %c of the target", prefix)
		require.Equal(t, policy == keepBackup || policy == keepBoth, target.store.Get(backupKey) != nil, "prefix %c of the backup", prefix)
		require.Nil(t, target.store.Get(failedKey), "prefix %c of a failed attempt", prefix)
	}
}

func TestRestoreRefusesAnUnknownKindOfRecord(t *testing.T) {
	f := newEmptyFixture(t, 2, time.Now())
	f.requireError(errcode.Unsupported, &RestoreRecords{Attempt: f.stagePairs(nil), Pairs: []kv.Pair{{Key: newKey('#', 1)}}})
}

func TestRestoreKeepsTheRefusalsOfBatchesInEffect(t *testing.T) {
	source := newFixture(t, 2, nil)
	run[any](source, &SettleRequest{Refusal: &catalog.Refusal{Table: source.table, Requests: []catalog.Hash{{1}}}})
	target := newEmptyFixture(t, 2, source.now)
	target.restorePairs(source.exportPairs())
	require.True(t, target.machine.HasRefusals)
	require.Equal(t, 1, countKeys(target.store, identityPrefix))
}

func TestRestoreFailsAfterALostStep(t *testing.T) {
	source := newFixture(t, 2, nil)
	f := newEmptyFixture(t, 2, source.now)
	attempt := run[RestoreAttempt](f, &BeginRestore{})
	f.requireError(errcode.Conflict, &RestoreRecords{Attempt: attempt, Step: 2})
	run[any](f, &ClearRecords{Attempt: attempt, Step: 1})
	run[any](f, &RestoreRecords{Attempt: attempt, Step: 2, Pairs: source.exportPairs()})
	f.twin.restart(t)
	f.requireError(errcode.Conflict, &FinishRestore{Attempt: attempt, Step: 4})
	run[any](f, &FinishRestore{Attempt: attempt, Step: 3})
}

func TestRestoreRefusesOnlyTheViewsOfTheTarget(t *testing.T) {
	source, create := newFixture(t, 2, nil), &CreateView{View: schema.View{Name: "prices"}, Nonce: 2}
	run[any](source, create)
	target := newEmptyFixture(t, 2, source.now)
	create.Nonce = 4
	run[any](target, create)
	target.requireError(errcode.Conflict, &BeginRestore{})
	run[any](target, &DropView{Name: "prices"})
	target.stagePairs(source.exportPairs())
	target.restorePairs(source.exportPairs())
	require.Len(t, ListSQLViews(target.store), 1)
}

func (f *fixture) storeReceipt(id ReceiptID, parts ...string) {
	for index, part := range parts {
		run[any](f, &StoreReceiptPart{ID: id, Index: index, Body: []byte(part)})
	}
}

func TestRestoreKeepsTheReceiptsOfTheTargetAndOfTheBackup(t *testing.T) {
	source, failed := newFixture(t, 2, nil), newFixture(t, 2, nil)
	target := newEmptyFixture(t, 2, source.now)
	ids := []ReceiptID{{Time: 1}, {Time: 2}, {Time: 3}, {Time: 4}}
	target.storeReceipt(ids[0], "tar", "get")
	failed.storeReceipt(ids[0], "fa", "il", "ed")
	target.storeReceipt(ids[1], "tar", "get")
	source.storeReceipt(ids[1], "backup")
	source.storeReceipt(ids[2], "back", "up")
	failed.storeReceipt(ids[3], "failed")
	target.stagePairs(failed.exportPairs())
	target.restorePairs(source.exportPairs())
	for index, expected := range []string{"target", "backup", "backup", ""} {
		require.Equal(t, expected, string(FindReceipt(target.store, ids[index])))
	}
	require.Zero(t, countKeys(target.store, undoPrefix))
}

func TestRestoreClearsWhatAFailedAttemptOfAnEarlierReleaseHasStored(t *testing.T) {
	source := newFixture(t, 2, nil)
	target := newEmptyFixture(t, 2, source.now)
	target.twin = nil
	attempt, err := GetValue[RestoreAttempt](target.applyVersion2(0, &BeginRestore{}))
	require.NoError(t, err)
	pairs := []kv.Pair{{Key: newFollowerMarkKey(loadtag.KafkaGroupMarkID), Value: []byte("failed")}, {Key: ReceiptID{}.getKey()}}
	target.applyVersion2Commands(&RestoreRecords{Attempt: attempt, Pairs: pairs})
	require.Equal(t, "failed", GetFollowerMark(target.store, loadtag.KafkaGroupMarkID), "a logged command keeps its effect")
	target.restorePairs(source.exportPairs())
	require.Zero(t, countKeys(target.store, followerMarkPrefix)+countKeys(target.store, receiptPrefix))
}

func TestRestoreNeverTakesTheKafkaGroupOfTheBackup(t *testing.T) {
	key := newFollowerMarkKey(loadtag.KafkaGroupMarkID)
	for _, expected := range []string{"", "target"} {
		source := newFixture(t, 2, nil)
		target := newEmptyFixture(t, 2, source.now)
		run[any](target, &UpdateFollowerMark{Update: catalog.FollowerMarkUpdate{FollowerID: loadtag.KafkaGroupMarkID, Mark: expected}})
		target.restorePairs(append(source.exportPairs(), kv.Pair{Key: key, Value: []byte("source")}))
		require.Equal(t, expected, GetFollowerMark(target.store, loadtag.KafkaGroupMarkID))
	}
}

func TestRequestsThatARestoreHasUndoneApplyAgainExceptRemovals(t *testing.T) {
	f := newFixture(t, 2, new(newReplica(t)))
	run[any](f, &CreateView{View: schema.View{Name: "old"}})
	pairs := f.exportPairs()
	changes := []Command{&SetReplicaCount{Table: testTable, ReplicaCount: 3}, &CreateView{View: schema.View{Name: "new"}, Nonce: 2}}
	removals := []Command{&DropView{Name: "old"}, &DropView{Name: "new"}, &DropTable{Name: testTable}, &PurgeTable{Name: testTable, IsDropped: true}}
	applyCommands := func() (errs []error) {
		for index, command := range slices.Concat(changes, removals) {
			errs = append(errs, f.apply(catalog.NewClientRequestID(uint64(2*index)), command).err)
		}
		return errs
	}
	require.Equal(t, make([]error, 6), applyCommands())
	f.restorePairs(pairs)
	for range 2 {
		errs := applyCommands()
		require.Equal(t, make([]error, len(changes)), errs[:len(changes)])
		for _, err := range errs[len(changes):] {
			require.EqualError(t, err, errUndoneRemoval.Error())
		}
		require.Equal(t, 3, f.machine.tablesByName[testTable].ReplicaCount)
		require.Len(t, ListSQLViews(f.store), 2)
	}
	f.advanceUptime(requestLifetime + time.Second)
	run[any](f, &Sweep{})
	require.Zero(t, countKeys(f.store, requestPrefix))
}
