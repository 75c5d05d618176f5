package state

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// An explicit purge of a dropped table also removes what was derived from its records: its rejects, and the rows in the
// receipts of both. Receipts are too many to search in one command, so the purge only records an Erasure. A coordinator
// then searches them outside the log, and proposes RemoveReceiptRows. A query that was running at the purge can store its
// receipt later, so the leader searches once more after the purged extents are deleted, which waits for such queries.

// Erasure is the obligation to remove the rows from the receipts of one table.
type Erasure struct {
	// Purged is the dropped table. Table is that table, or one that held its rejects.
	Purged schema.TableID `cbor:"1,keyasint"`
	Table  schema.TableID `cbor:"2,keyasint"`
	// Names has the names of Table, with the snapshots in which it existed.
	Names []tableName `cbor:"3,keyasint"`
	// Revision is the catalog revision of the purge.
	Revision   catalog.Revision `cbor:"4,keyasint"`
	IsFinished bool             `cbor:"5,keyasint,omitempty"`
	// IsFromRestore is set by deferErasures. Revision is then that of the restore, and is part of the key.
	IsFromRestore bool `cbor:"6,keyasint,omitempty"`
	// DeferredName, unless empty, is the name whose purge activates the erasure.
	DeferredName string `cbor:"7,keyasint,omitempty"`
}

// tableName is a name that a table had in some snapshots.
type tableName struct {
	_    struct{} `cbor:",toarray"`
	Name string
	Span revisionSpan
}

func (e *Erasure) getKey() []byte {
	key := newKey(erasurePrefix, uint64(e.Purged), uint64(e.Table))
	if e.IsFromRestore {
		return appendNumbers(key, uint64(e.Revision))
	}
	return key
}

// coversSnapshot reports whether Table may have had purged records in the snapshot at revision.
func (e *Erasure) coversSnapshot(revision catalog.Revision) bool {
	return slices.ContainsFunc(e.Names, func(name tableName) bool { return name.Span.Start <= revision && revision < name.Span.End })
}

// listFormerNames returns the names that each table had until a drop that is undone or final, oldest first.
func listFormerNames(store kv.Reader) map[schema.TableID][]tableName {
	namesByTable := map[schema.TableID][]tableName{}
	for key, encoded := range kv.ScanPrefix(store, newKey(formerNamePrefix)) {
		record := decodeRecord[formerNameRecord](encoded)
		span := revisionSpan{Start: record.NamedAt, End: catalog.Revision(getLastNumber(key))}
		namesByTable[record.Table] = append(namesByTable[record.Table], tableName{Name: record.Name, Span: span})
	}
	for _, names := range namesByTable {
		slices.SortFunc(names, func(a, b tableName) int { return cmp.Compare(a.Span.End, b.Span.End) })
	}
	return namesByTable
}

// eraseTables purges the rejects of every purged table whose last name was name, and records the Erasures.
// That includes a table that the end of its undo period has purged. It reports whether it has found a table that was not erased before.
func (tx *transaction) eraseTables(name string, result *catalog.Purge) (isFound bool) {
	namesByTable, history := listFormerNames(tx.store), tx.readNameHistory(tx.store)
	isFound = tx.activateErasures(name, history)
	for _, id := range slices.Sorted(maps.Keys(namesByTable)) {
		erasure := Erasure{Purged: id, Table: id, Names: namesByTable[id], Revision: tx.Revision}
		t := tx.tables[id]
		if erasure.Names[len(erasure.Names)-1].Name != name || t != nil && !t.isPurged() {
			continue
		}
		if tx.addErasure(&erasure) {
			isFound = true
			for _, rejectsID := range slices.Sorted(maps.Keys(tx.tables)) {
				tx.maybeEraseRejects(&erasure, tx.tables[rejectsID], namesByTable[rejectsID], result)
			}
		}
		if tx.version < version5 {
			continue
		}
		// A receipt outlives the rejects that it shows, and their table. Release 0.4.0 may have erased the owner without them.
		for _, rejectsID := range tx.listRejectsTables(history, id) {
			if tx.addErasure(erasure.deriveForRejects(rejectsID, history[rejectsID])) {
				isFound = true
			}
		}
	}
	return isFound
}

// addErasure stores erasure and returns true, unless there is one for the same two tables.
func (tx *transaction) addErasure(erasure *Erasure) bool {
	if tx.store.Get(erasure.getKey()) != nil {
		return false
	}
	tx.store.Put(erasure.getKey(), wire.Marshal(erasure))
	return true
}

// deriveForRejects returns the erasure of the table rejects, which has had names, for the snapshots from the creation of e.Purged to its purge.
func (e *Erasure) deriveForRejects(rejects schema.TableID, names []tableName) *Erasure {
	derived := &Erasure{Purged: e.Purged, Table: rejects, Revision: e.Revision}
	for _, name := range names {
		name.Span.Start = max(name.Span.Start, e.Names[0].Span.Start)
		name.Span.End = min(name.Span.End, e.Revision)
		derived.Names = append(derived.Names, name)
	}
	return derived
}

// maybeEraseRejects purges the rejects of owner.Purged from t, if t has ever had the name of its table of rejects.
func (tx *transaction) maybeEraseRejects(owner *Erasure, t *table, formerNames []tableName, result *catalog.Purge) {
	names := append(slices.Clone(formerNames), tableName{Name: t.getName(), Span: revisionSpan{Start: t.getNamedAt(), End: tx.Revision}})
	isRejectsName := func(candidate tableName) bool {
		ownerName, hasSuffix := strings.CutSuffix(candidate.Name, schema.GetRejectsTableName(""))
		return hasSuffix && slices.ContainsFunc(owner.Names, func(name tableName) bool { return name.Name == ownerName })
	}
	if t.getID() != owner.Purged && slices.ContainsFunc(names, isRejectsName) && tx.purgeRejects(t, owner.Purged, result) {
		tx.addErasure(owner.deriveForRejects(t.getID(), names))
	}
}

// ListErasures returns the unfinished erasures that no pin holds back. With isFinalSearch, it
// returns only those whose purged extents are all deleted, so that no query can add a receipt.
func (m *Machine) ListErasures(store kv.Reader, isFinalSearch bool) (erasures []*Erasure) {
	for _, encoded := range kv.ScanPrefix(store, newKey(erasurePrefix)) {
		erasure := decodeRecord[Erasure](encoded)
		isHeldBy := func(p *pin) bool {
			return p.getRetainedAt() < erasure.Revision && erasure.coversSnapshot(catalog.Revision(p.Snapshot.ID))
		}
		if !erasure.IsFinished && erasure.DeferredName == "" && !slices.ContainsFunc(m.pins, isHeldBy) && (!isFinalSearch || !m.hasUndeletedExtents(erasure)) {
			erasures = append(erasures, erasure)
		}
	}
	return erasures
}

func (m *Machine) hasUndeletedExtents(erasure *Erasure) bool {
	t := m.tables[erasure.Table]
	return t != nil && slices.ContainsFunc(t.entries, func(listed entry) bool {
		return listed.extent.ExpiredAt != 0 && listed.extent.ExpiredAt <= erasure.Revision && m.isDeletable(listed.extent)
	})
}

// receiptRowsKey is the CBOR key of receiptSubject.Rows.
const receiptRowsKey = 10

// receiptSubject has the fields of a receipt that an erasure reads. Package coordinator defines the whole record.
type receiptSubject struct {
	SQL      string            `cbor:"3,keyasint"`
	Snapshot string            `cbor:"7,keyasint"`
	Rows     []cbor.RawMessage `cbor:"10,keyasint"`
	// Table is 0 before release 0.4.0.
	Table        schema.TableID   `cbor:"110,keyasint"`
	JoinedTables []schema.TableID `cbor:"160,keyasint"`
}

// isErased reports whether one of erasures covers receipt.
func (m *Machine) isErased(store kv.Reader, receipt *receiptSubject, erasures []*Erasure, getTableName func(sql string) string) bool {
	id, err := strconv.ParseUint(receipt.Snapshot, 10, 64)
	revision := catalog.Revision(id)
	return err == nil && slices.ContainsFunc(erasures, func(erasure *Erasure) bool {
		if !erasure.coversSnapshot(revision) {
			return false
		}
		// The erasure of a restore covers only snapshots that the backup lacks, since another table of the backup may have the ID.
		if erasure.IsFromRestore && store.Get(newKey(snapshotPrefix, id)) != nil {
			return false
		}
		if receipt.Table == 0 && erasure.IsFromRestore {
			return slices.ContainsFunc(erasure.Names, func(name tableName) bool { return containsIdentifier(receipt.SQL, name.Name) })
		}
		if receipt.Table == 0 {
			return m.isTableOfStatement(store, erasure, receipt.SQL, getTableName(receipt.SQL), revision)
		}
		return receipt.Table == erasure.Table || slices.Contains(receipt.JoinedTables, erasure.Table)
	})
}

// isTableOfStatement reports whether sql, which a release before 0.4.0 ran on one table at revision, has read erasure.Table.
// parsedName is the table that it names in today's grammar. If that is none, each name of erasure.Table in its text counts.
func (m *Machine) isTableOfStatement(store kv.Reader, erasure *Erasure, sql, parsedName string, revision catalog.Revision) bool {
	// Another table may have had one of the erased table's names in that snapshot. If the holder is unknown, the rows stay.
	if holder, err := m.findNameHolder(store, parsedName, revision); holder != 0 || err != nil {
		return holder == erasure.Table
	}
	return slices.ContainsFunc(erasure.Names, func(name tableName) bool {
		holder, _ := m.findNameHolder(store, name.Name, revision)
		return holder == erasure.Table && containsIdentifier(sql, name.Name)
	})
}

// containsIdentifier reports whether sql has name as a whole word, in any letter case and with or without quotes.
func containsIdentifier(sql, name string) bool {
	const boundary = `[^\pL\pN_$]`
	word := regexp.QuoteMeta(strings.ReplaceAll(name, `"`, `""`))
	isFound, _ := regexp.MatchString("(?i)"+boundary+word+boundary, " "+sql+" ") // It fails only for invalid UTF-8, which no statement can name.
	return isFound
}

// searchedReceiptCount is the number of receipts that one SearchReceipts reads, which bounds how long it delays commands.
const searchedReceiptCount = 500

// SearchReceipts returns the next receipts from start on that have rows and that one of erasures covers, and where to continue, which is nil at the end.
// getTableName returns the name of the table that a statement reads.
func (m *Machine) SearchReceipts(
	store kv.Reader, erasures []*Erasure, start ReceiptID, getTableName func(sql string) string,
) (found []ReceiptID, next *ReceiptID) {
	receiptCount := 0
	for key := range store.Scan(start.getKey(), newKey(receiptPrefix+1)) {
		id := ReceiptID{Time: getFirstNumber(key), Nonce: uint32(getLastNumber(key))}
		if len(key) != len(id.getKey()) {
			continue // This is a later part of a receipt.
		}
		if receiptCount++; receiptCount > searchedReceiptCount {
			return found, &id
		}
		var receipt receiptSubject
		if wire.Unmarshal(FindReceipt(store, id), &receipt) == nil && len(receipt.Rows) > 0 && m.isErased(store, &receipt, erasures, getTableName) {
			found = append(found, id)
		}
	}
	return found, nil
}

// RemoveReceiptRows removes the rows from receipts, and leaves their other fields, the digest included. It then marks Finished as finished.
type RemoveReceiptRows struct {
	Receipts []ReceiptID `cbor:"1,keyasint,omitempty"`
	Finished []*Erasure  `cbor:"2,keyasint,omitempty"`
}

func (c *RemoveReceiptRows) apply(tx *transaction) (any, error) {
	for _, id := range c.Receipts {
		var fields map[int]cbor.RawMessage
		if wire.Unmarshal(FindReceipt(tx.store, id), &fields) != nil {
			continue // The receipt has expired since the search.
		}
		delete(fields, receiptRowsKey)
		for key := range kv.ScanPrefix(tx.store, id.getKey()) {
			tx.store.Delete(key)
		}
		tx.store.Put(id.getKey(), wire.Marshal(fields))
	}
	for _, erasure := range c.Finished {
		tx.store.Put(erasure.getKey(), wire.Marshal(&Erasure{Purged: erasure.Purged, Table: erasure.Table, IsFinished: true}))
	}
	return nil, nil
}
