package state

import (
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// A restricted token names a table or view by its name and ID, and outlives restores and cold copies. IDs are therefore
// random, so that another history does not issue them again. Releases before 0.5.0 took them from header.NextTable.

// The random IDs lie above those of the counter, and below the highest OID of PostgreSQL that fits an int4.
const (
	minRandomTableID   = schema.MinRandomTableID
	randomTableIDCount = 1_000_000_000
)

// tableIdentity is a table or view under one of its names.
type tableIdentity struct {
	id        schema.TableID
	name      string
	createdAt catalog.Revision
	// firstSnapshotTime is the time of the first snapshot since its creation, or 0. It differs between histories,
	// whereas the revision of the creation does not: a new cluster creates tables before its first epoch.
	firstSnapshotTime uint64
}

func newIssuedIDKey(id schema.TableID) []byte { return newKey(tableIDPrefix, uint64(id)) }

// issueTableID returns an ID that this cluster has never had. nonce is 0 in the commands of releases before 0.5.0.
func (tx *transaction) issueTableID(nonce uint64) schema.TableID {
	if nonce == 0 {
		tx.NextTable++
		return tx.NextTable - 1
	}
	for offset := (nonce >> 1) % randomTableIDCount; ; offset = (offset + 1) % randomTableIDCount {
		id := schema.TableID(minRandomTableID + offset)
		if tx.store.Get(newIssuedIDKey(id)) == nil {
			tx.store.Put(newIssuedIDKey(id), nil)
			return id
		}
	}
}

func findFirstSnapshotTime(store kv.Reader, start catalog.Revision) uint64 {
	for _, encoded := range store.Scan(newKey(snapshotPrefix, uint64(start)), newKey(snapshotPrefix+1)) {
		return uint64(*decodeRecord[int64](encoded))
	}
	return 0
}

func newTableIdentity(store kv.Reader, id schema.TableID, name string, createdAt catalog.Revision) tableIdentity {
	return tableIdentity{id: id, name: name, createdAt: createdAt, firstSnapshotTime: findFirstSnapshotTime(store, createdAt)}
}

// listIdentities returns those of tables, and of every former name and every view in store.
func listIdentities(store kv.Reader, tables []*table) (identities []tableIdentity) {
	addIdentity := func(id schema.TableID, name string, createdAt catalog.Revision) {
		identities = append(identities, newTableIdentity(store, id, name, createdAt))
	}
	for _, t := range tables {
		addIdentity(t.getID(), t.getName(), t.CreatedAt)
	}
	for _, encoded := range kv.ScanPrefix(store, newKey(viewPrefix)) {
		record := decodeRecord[viewRecord](encoded)
		addIdentity(record.View.ID, record.View.Name, record.CreatedAt)
	}
	namesByTable := listFormerNames(store)
	for _, id := range slices.Sorted(maps.Keys(namesByTable)) {
		for _, name := range namesByTable[id] {
			addIdentity(id, name.Name, namesByTable[id][0].Span.Start)
		}
	}
	return identities
}

// recordIdentities stores only the ID if that is random, because it then identifies the table by itself.
func recordIdentities(store kv.Writer, identities []tableIdentity) {
	for _, identity := range identities {
		key := newIssuedIDKey(identity.id)
		if identity.id < minRandomTableID {
			key = appendNumbers(newNamedKey(tableIDPrefix, identity.id, identity.name), identity.firstSnapshotTime)
		}
		store.Put(key, nil)
	}
}

// isAmbiguous reports whether another table of this cluster has had the name and the ID. Their tokens are indistinguishable.
func (i tableIdentity) isAmbiguous(store kv.Reader) bool {
	for key := range kv.ScanPrefix(store, newNamedKey(tableIDPrefix, i.id, i.name)) {
		if getLastNumber(key) != i.firstSnapshotTime {
			return true
		}
	}
	return false
}

// checkIdentities refuses a backup with an ambiguous table or view.
func checkIdentities(store kv.Reader, identities []tableIdentity) error {
	for _, identity := range identities {
		if identity.isAmbiguous(store) {
			return errcode.New(errcode.Conflict, "this cluster has had another table or view with the name %q and the ID %d, "+
				"whose restricted tokens would read that of the backup; restore into a new cluster", identity.name, identity.id)
		}
	}
	return nil
}

// checkNewName refuses to rename t if that makes it ambiguous. A restore has already checked the names that t has had.
func (tx *transaction) checkNewName(t *table, name string) error {
	hasHadName := slices.ContainsFunc(tx.readNameHistory(tx.store)[t.getID()], func(former tableName) bool { return former.Name == name })
	if !hasHadName && newTableIdentity(tx.store, t.getID(), name, t.CreatedAt).isAmbiguous(tx.store) {
		return errcode.New(errcode.Conflict, "this cluster has had another table or view with the name %q and the ID %d, "+
			"whose restricted tokens would read table %q; choose another name", name, t.getID(), t.getName())
	}
	return nil
}
