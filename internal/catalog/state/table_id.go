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
	minRandomTableID   = 1_000_000_000
	randomTableIDCount = 1_000_000_000
)

// tableIdentity is a table or view under one of its names.
type tableIdentity struct {
	id   schema.TableID
	name string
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

// listIdentities returns those of tables, and of every former name and every view in store.
func listIdentities(store kv.Reader, tables []*table) (identities []tableIdentity) {
	addIdentity := func(id schema.TableID, name string, createdAt catalog.Revision) {
		identities = append(identities, tableIdentity{id: id, name: name, firstSnapshotTime: findFirstSnapshotTime(store, createdAt)})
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
func (tx *transaction) recordIdentities(identities []tableIdentity) {
	for _, identity := range identities {
		key := newIssuedIDKey(identity.id)
		if identity.id < minRandomTableID {
			key = appendNumbers(newNamedKey(tableIDPrefix, identity.id, identity.name), identity.firstSnapshotTime)
		}
		tx.store.Put(key, nil)
	}
}

// checkIdentities refuses a backup with a table whose name and ID another table of this cluster has had. Their tokens are indistinguishable.
func (tx *transaction) checkIdentities(identities []tableIdentity) error {
	for _, identity := range identities {
		for key := range kv.ScanPrefix(tx.store, newNamedKey(tableIDPrefix, identity.id, identity.name)) {
			if getLastNumber(key) != identity.firstSnapshotTime {
				return errcode.New(errcode.Conflict, "this cluster has had another table or view with the name %q and the ID %d, "+
					"whose restricted tokens would read that of the backup; restore into a new cluster", identity.name, identity.id)
			}
		}
	}
	return nil
}
