package state

import (
	"iter"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// BackupIdentities holds the records from which listIdentities derives the tables and views of a backup.
type BackupIdentities struct {
	store  kv.Overlay
	tables []*table
}

// ReadBackupIdentities reads pairs, which are in the order of their keys, up to twice.
// Of the snapshots, which are many, it keeps only the first of each table and view.
func ReadBackupIdentities(pairs iter.Seq[kv.Pair]) *BackupIdentities {
	backup := new(BackupIdentities)
	for pair := range pairs {
		prefix := keyPrefix(pair.Key[0])
		if prefix > max(tablePrefix, formerNamePrefix, viewPrefix) {
			break
		}
		switch prefix {
		case tablePrefix:
			backup.tables = append(backup.tables, decodeRecord[table](pair.Value))
		case formerNamePrefix, viewPrefix:
			backup.store.Put(pair.Key, pair.Value)
		}
	}
	isCreation := map[catalog.Revision]bool{}
	for _, identity := range listIdentities(&backup.store, backup.tables) {
		isCreation[identity.createdAt] = true
	}
	pending := slices.Sorted(maps.Keys(isCreation))
	for pair := range pairs {
		prefix := keyPrefix(pair.Key[0])
		if len(pending) == 0 || prefix > snapshotPrefix {
			break
		}
		for prefix == snapshotPrefix && len(pending) > 0 && uint64(pending[0]) <= getFirstNumber(pair.Key) {
			backup.store.Put(pair.Key, pair.Value)
			pending = pending[1:]
		}
	}
	return backup
}

// readOwnIdentities returns store with the identities that BeginRestore would record.
func (m *Machine) readOwnIdentities(store kv.Reader) kv.Reader {
	target := &kv.Overlay{Base: store}
	if m.RestoreAttempt == 0 { // Otherwise the store has the names of an earlier attempt's backup.
		recordIdentities(target, listIdentities(store, nil))
	}
	return target
}

// HasCountedIDs reports whether the cluster has had a table or view from before release 0.5.0. Otherwise no backup conflicts with it.
func (m *Machine) HasCountedIDs(store kv.Reader) bool {
	for range m.readOwnIdentities(store).Scan(newKey(tableIDPrefix), newIssuedIDKey(minRandomTableID)) {
		return true
	}
	return false
}

// CheckBackupIdentities returns the conflict that FinishRestore would, while the catalog is still open to clients.
func (m *Machine) CheckBackupIdentities(store kv.Reader, backup *BackupIdentities) error {
	return checkIdentities(m.readOwnIdentities(store), listIdentities(&backup.store, backup.tables))
}
