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

// tableIdentity is a table or view under one of its names. CreatedAt differs between histories.
type tableIdentity struct {
	id        schema.TableID
	name      string
	createdAt catalog.Revision
}

func (i tableIdentity) getKey() []byte {
	return appendNumbers(newNamedKey(tableIDPrefix, i.id, i.name), uint64(i.createdAt))
}

// issueTableID returns an ID that this cluster has never had. nonce is 0 in the commands of releases before 0.5.0.
func (tx *transaction) issueTableID(name string, nonce uint64) schema.TableID {
	if nonce == 0 {
		tx.NextTable++
		return tx.NextTable - 1
	}
	for offset := (nonce >> 1) % randomTableIDCount; ; offset = (offset + 1) % randomTableIDCount {
		if id := schema.TableID(minRandomTableID + offset); !tx.isTableIDIssued(id) {
			tx.recordIdentities([]tableIdentity{{id: id, name: name, createdAt: tx.Revision}})
			return id
		}
	}
}

func (tx *transaction) isTableIDIssued(id schema.TableID) bool {
	for range kv.ScanPrefix(tx.store, newKey(tableIDPrefix, uint64(id))) {
		return true
	}
	return false
}

// listIdentities returns those of tables, and of every former name and every view in store.
func listIdentities(store kv.Reader, tables []*table) (identities []tableIdentity) {
	for _, t := range tables {
		identities = append(identities, tableIdentity{id: t.getID(), name: t.getName(), createdAt: t.CreatedAt})
	}
	for _, encoded := range kv.ScanPrefix(store, newKey(viewPrefix)) {
		record := decodeRecord[viewRecord](encoded)
		identities = append(identities, tableIdentity{id: record.View.ID, name: record.View.Name, createdAt: record.CreatedAt})
	}
	namesByTable := listFormerNames(store)
	for _, id := range slices.Sorted(maps.Keys(namesByTable)) {
		for _, name := range namesByTable[id] {
			identities = append(identities, tableIdentity{id: id, name: name.Name, createdAt: namesByTable[id][0].Span.Start})
		}
	}
	return identities
}

func (tx *transaction) recordIdentities(identities []tableIdentity) {
	for _, identity := range identities {
		tx.store.Put(identity.getKey(), nil)
	}
}

// checkIdentities refuses a backup with a table whose name and ID another table of this cluster has had. Their tokens are indistinguishable.
func (tx *transaction) checkIdentities(identities []tableIdentity) error {
	for _, identity := range identities {
		for key := range kv.ScanPrefix(tx.store, newNamedKey(tableIDPrefix, identity.id, identity.name)) {
			if catalog.Revision(getLastNumber(key)) != identity.createdAt {
				return errcode.New(errcode.Conflict, "this cluster has had another table or view with the name %q and the ID %d, "+
					"whose restricted tokens would read that of the backup; restore into a new cluster", identity.name, identity.id)
			}
		}
	}
	return nil
}
