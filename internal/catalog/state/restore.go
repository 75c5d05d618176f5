package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A restore fills an empty catalog from a backup, which is far larger than one command. Tables, extents, pins and the results of
// requests are only staged until FinishRestore, and no other record can be reached without them, so the backup appears whole or not at all.
// restore_policy.go decides what happens to each kind of record.

// clearedKeyCount is the number of keys that one ClearRecords deletes.
const clearedKeyCount = 20_000

var errRestoreInProgress = errcode.New(errcode.Conflict,
	"a restore is in progress or was interrupted; the cluster is usable once 'shardstat restore' has succeeded")

// isAllowedDuringRestore admits what keeps the nodes running.
func isAllowedDuringRestore(command Command) bool {
	switch command.(type) {
	case *BeginRestore, *ClearRecords, *RestoreRecords, *FinishRestore,
		*RegisterWorker, *SetWorkerHealth, *ReportCopies, *StartEpoch, *RecordTime, *SettleRequest, *StoreReceipts, *SetCopysets:
		return true
	}
	return false
}

// RestoreAttempt is the revision of a BeginRestore. It fences the commands of earlier attempts.
type RestoreAttempt uint64

// CheckNoRestore returns errcode.Conflict while the catalog is closed to clients.
func (m *Machine) CheckNoRestore() error {
	if m.RestoreAttempt != 0 {
		return errRestoreInProgress
	}
	return nil
}

// GetRestoreTokens returns errcode.Conflict unless attempt is in progress.
func (m *Machine) GetRestoreTokens(attempt RestoreAttempt) (*catalog.RestoreTokens, error) {
	if err := m.checkRestoreAttempt(attempt); err != nil {
		return nil, err
	}
	return &catalog.RestoreTokens{Current: m.RestoreToken, Failed: slices.Clone(m.FailedRestoreTokens)}, nil
}

func (m *Machine) checkRestoreAttempt(attempt RestoreAttempt) error {
	if attempt != m.RestoreAttempt {
		return errcode.New(errcode.Conflict, "a later restore has replaced this one")
	}
	return nil
}

// RestoreStep numbers the ClearRecords and RestoreRecords of an attempt from 1 on. It is 0 in the commands of releases before 0.5.0.
// A recovery can lose acknowledged steps while their proposer goes on.
type RestoreStep uint64

// checkNextStep returns an error unless every step of attempt before step has been applied.
func (m *Machine) checkNextStep(attempt RestoreAttempt, step RestoreStep) error {
	if err := m.checkRestoreAttempt(attempt); err != nil {
		return err
	}
	if step != 0 && step != m.RestoreStep+1 {
		return errcode.New(errcode.Conflict, "the catalog has lost commands of this restore, as by 'shardstat recover': "+
			"it expects step %d instead of %d; run the restore again", m.RestoreStep+1, step)
	}
	return nil
}

// checkEmpty refuses a target that has anything which the restore would delete.
func (tx *transaction) checkEmpty() error {
	if len(tx.tables) > 0 || len(tx.pins) > 0 {
		return errcode.New(errcode.Conflict, "the cluster is not empty: it has %d tables, %d dropped tables that are not deleted yet, and %d pins",
			len(tx.tablesByName), len(tx.tables)-len(tx.tablesByName), len(tx.pins))
	}
	if tx.version < version5 || tx.RestoreAttempt != 0 { // The views of an unfinished restore are those of its backup.
		return nil
	}
	if views := ListSQLViews(tx.store); len(views) > 0 {
		return errcode.New(errcode.Conflict, "the cluster is not empty: it has %d views, such as %q; drop them, and create them again after the restore",
			len(views), views[0].Name)
	}
	return nil
}

// BeginRestore closes an empty catalog to clients, and returns an RestoreAttempt. It replaces any restore in progress.
type BeginRestore struct {
	// ReplacedAttempt, if not 0, must be the attempt in progress.
	ReplacedAttempt RestoreAttempt `cbor:"1,keyasint,omitempty"`
	// Token replaces the tokens of all extents of the backup. A catalog from before this attempt thus knows none of its copies.
	Token snapshot.Token `cbor:"80,keyasint,omitempty"`
}

func (c *BeginRestore) apply(tx *transaction) (any, error) {
	if c.ReplacedAttempt != 0 {
		if err := tx.checkRestoreAttempt(c.ReplacedAttempt); err != nil {
			return nil, err
		}
	}
	if err := tx.checkEmpty(); err != nil {
		return nil, err
	}
	if tx.version >= version5 && tx.RestoreAttempt == 0 {
		tx.HasOwnRecords = true
		recordIdentities(tx.store, listIdentities(tx.store, nil))
		tx.deferErasures()
	}
	// The copies of an attempt by an earlier release have snapshot.NoToken.
	if tx.RestoreAttempt != 0 && tx.version >= version4 {
		tx.FailedRestoreTokens = append(tx.FailedRestoreTokens, tx.RestoreToken)
	}
	tx.recordToken(c.Token)
	tx.RestoreAttempt, tx.RestoreToken, tx.RestoreStep = RestoreAttempt(tx.Revision), c.Token, 0
	return tx.RestoreAttempt, nil
}

// ClearRecords deletes some of the records of purged tables and earlier attempts, whose keys may have another meaning in the
// backup. It returns the key at which to continue as a []byte, which is empty at the end.
type ClearRecords struct {
	Attempt  RestoreAttempt `cbor:"1,keyasint"`
	StartKey []byte         `cbor:"2,keyasint,omitempty"`
	Step     RestoreStep    `cbor:"180,keyasint,omitempty"`
}

func (c *ClearRecords) apply(tx *transaction) (any, error) {
	if err := tx.checkNextStep(c.Attempt, c.Step); err != nil {
		return nil, err
	}
	tx.RestoreStep = c.Step
	keyCount := 0
	for key, encoded := range tx.store.Scan(c.StartKey, nil) {
		if !tx.isCleared(key) {
			continue
		}
		// An earlier release's next command starts after its own count of keys, which lacks those that the migration derives.
		if prefix := keyPrefix(key[0]); tx.version >= version5 || prefix != freshnessPrefix && prefix != loadTagPrefix {
			keyCount++
		}
		if keyCount > clearedKeyCount {
			return slices.Clone(key), nil
		}
		if keyPrefix(key[0]) == undoPrefix {
			keyCount += decodeRecord[undoRecord](encoded).revertWrites(tx.store)
		}
		tx.store.Delete(key)
	}
	return []byte{}, nil
}

// RestoreRecords stores pairs of a backup as their restorePolicy says, and those of NewPlacementPair.
type RestoreRecords struct {
	Attempt RestoreAttempt `cbor:"1,keyasint"`
	Pairs   []kv.Pair      `cbor:"2,keyasint"`
	// IsContinuation appends the first value to that of its key, for a value that exceeds one command.
	IsContinuation bool        `cbor:"3,keyasint,omitempty"`
	Step           RestoreStep `cbor:"180,keyasint,omitempty"`
}

// NewPlacementPair returns the pair that tells FinishRestore which workers have a complete copy of extent.
func NewPlacementPair(extent snapshot.ExtentID, workers []snapshot.WorkerID) kv.Pair {
	return kv.Pair{Key: newKey(placementPrefix, uint64(extent)), Value: wire.Marshal(workers)}
}

func (c *RestoreRecords) apply(tx *transaction) (any, error) {
	if err := tx.checkNextStep(c.Attempt, c.Step); err != nil {
		return nil, err
	}
	for _, pair := range c.Pairs {
		if tx.version >= version5 && getRestorePolicy(pair.Key) == 0 {
			return nil, errcode.New(errcode.Unsupported, "the backup has a catalog record with the key prefix %q, which needs a later release", pair.Key[0])
		}
	}
	tx.RestoreStep = c.Step
	var undo undoRecord
	for index, pair := range c.Pairs {
		if tx.version >= version5 && !IsExported(pair.Key) && keyPrefix(pair.Key[0]) != placementPrefix {
			continue
		}
		policy := getRestorePolicy(pair.Key)
		if policy == keepBackupInMemory || isRequestKey(pair.Key) {
			pair.Key = newStagedKey(pair.Key)
		}
		if index == 0 && c.IsContinuation {
			pair.Value = slices.Concat(tx.store.Get(pair.Key), pair.Value)
		} else if policy == keepBoth && tx.HasOwnRecords {
			undo.prepareWrite(tx.store, pair.Key)
		}
		tx.store.Put(pair.Key, pair.Value)
	}
	undo.save(tx.store, c.Step)
	return nil, nil
}

func newStagedKey(key []byte) []byte { return append(newKey(stagedPrefix), key...) }

func listStagedRecords[Record any](store kv.Reader, prefix keyPrefix) (records []*Record) {
	for _, encoded := range kv.ScanPrefix(store, newStagedKey(newKey(prefix))) {
		records = append(records, decodeRecord[Record](encoded))
	}
	return records
}

// FinishRestore publishes the restored records, and opens the catalog to clients.
type FinishRestore struct {
	Attempt RestoreAttempt `cbor:"1,keyasint"`
	// Nonce is the random number for the epoch of IDs that the restored catalog starts. StartEpoch describes its use.
	Nonce uint64 `cbor:"2,keyasint"`
	// Holders lists the processes that have fetched the copies. If one is down or has been
	// replaced, its copies may be lost, and the command fails with errcode.ShardUnavailable.
	Holders []catalog.Incarnation `cbor:"3,keyasint,omitempty"`
	// Version3RequiresMarkers is set only in the logged commands of release 0.3.0.
	Version3RequiresMarkers bool `cbor:"4,keyasint,omitempty"`
	// Step follows that of the last RestoreRecords. A refused FinishRestore does not use it up.
	Step RestoreStep `cbor:"180,keyasint,omitempty"`
}

func (c *FinishRestore) apply(tx *transaction) (any, error) {
	if err := tx.checkNextStep(c.Attempt, c.Step); err != nil {
		return nil, err
	}
	source := getRecord[header](tx.store, newStagedKey(newKey(headerPrefix)))
	if source == nil || source.Version < version2 || source.Version > tx.version {
		return nil, errcode.New(errcode.Unsupported, "the backup has no catalog of format version %d to %d", version2, tx.version)
	}
	for _, holder := range c.Holders {
		if w, err := tx.findIncarnation(holder); err != nil || w.IsDown {
			return nil, errcode.New(errcode.ShardUnavailable, "worker %d has stopped since it fetched its copies", holder.Worker)
		}
	}
	extents, err := tx.placeStagedExtents()
	if err != nil {
		return nil, err
	}
	if tx.version >= version5 {
		identities := listIdentities(tx.store, listStagedRecords[table](tx.store, tablePrefix))
		if err := checkIdentities(tx.store, identities); err != nil {
			return nil, err
		}
		recordIdentities(tx.store, identities)
	}
	tx.restoreHeaderFields(source)
	tx.continueIDs(source, c.Nonce)
	tx.publishStagedRecords(extents)
	tx.publishStagedRequests()
	tx.migrateRestoredRecords()
	tx.continueTime(source)
	tx.maybeUpgradeTables() // An earlier release may have written the backup.
	tx.maybeBoundQuarantinedTimes()
	for _, w := range tx.workers {
		// The worker's next list is a full one, so it checks its copies, and deletes those of earlier attempts.
		if tx.version == version3 {
			w.Version3LeftoverEnd = tx.RestoredExtentEnd
		}
		tx.announceAllExtents(w)
	}
	for _, prefix := range []keyPrefix{stagedPrefix, placementPrefix, undoPrefix} {
		for key := range kv.ScanPrefix(tx.store, newKey(prefix)) {
			tx.store.Delete(key)
		}
	}
	tx.Version3RequiresMarkers = c.Version3RequiresMarkers
	return nil, nil
}

// placeStagedExtents returns the extents sealed, with their new copies. It omits those that were empty or about to be deleted.
func (tx *transaction) placeStagedExtents() (placed []*extent, err error) {
	for _, e := range listStagedRecords[extent](tx.store, extentPrefix) {
		workers := getRecord[[]snapshot.WorkerID](tx.store, newKey(placementPrefix, uint64(e.ID)))
		if workers == nil && (e.Totals.BatchCount == 0 || e.ExpiredAt != 0) {
			continue
		}
		if workers == nil || len(*workers) < snapshot.MinReplicaCount {
			return nil, errcode.New(errcode.Conflict, "extent %d of the backup does not have %d copies", e.ID, snapshot.MinReplicaCount)
		}
		e.Writer, e.IsOpen, e.IsStripe, e.Copies, e.Removal = (*workers)[0], false, false, nil, nil
		e.Copyset, e.IsMoving = tx.findCopyset(*workers), false
		e.Token, e.Comparison = tx.RestoreToken, nil // Both copies are from the same files.
		for _, id := range *workers {
			e.Copies = append(e.Copies, extentCopy{Worker: id})
		}
		placed = append(placed, e)
	}
	return placed, nil
}

// continueIDs starts an epoch at a random distance above both histories, because the source may still be running.
func (tx *transaction) continueIDs(source *header, nonce uint64) {
	tx.setTime(max(tx.now, source.Time))
	tx.Revision = max(tx.Revision, source.Revision, catalog.Revision(tx.NextExtent))
	tx.NextTable, tx.IDOffset = max(tx.NextTable, source.NextTable), max(tx.IDOffset, source.IDOffset)
	tx.NextExtent = source.NextExtent
	if tx.LegacySchemaRevision = source.LegacySchemaRevision; source.Version < version3 {
		tx.LegacySchemaRevision = source.SchemaRevision
	}
	tx.Revision++
	tx.startEpoch(&StartEpoch{Nonce: nonce})
	tx.SchemaRevision, tx.LastSnapshot = tx.Revision, tx.Revision
	if tx.version >= version3 { // A member whose checkpoint covers an earlier release's command has no such record.
		tx.RestoredExtentEnd = tx.NextExtent
	}
}

func (tx *transaction) publishStagedRecords(extents []*extent) {
	for _, t := range listStagedRecords[table](tx.store, tablePrefix) {
		tx.addTable(t)
		tx.compactable[t] = true // That saves it, or ends it if it is purged.
	}
	for _, e := range extents {
		if encoded := tx.store.Get(newStagedKey(newOpenChunkKey(e.ID))); encoded != nil {
			e.openChunk = decodeChunk(encoded)
			tx.closeChunk(e)
		}
		tx.addExtent(e)
		tx.saveExtent(e)
	}
	for _, e := range listStagedRecords[extent](tx.store, extentPrefix) {
		if tx.extents[e.ID] == nil {
			tx.keepRetractions(e)
		}
	}
	for _, p := range listStagedRecords[pin](tx.store, pinPrefix) {
		tx.pins, tx.unflushed[p.getKey()] = append(tx.pins, p), p
	}
}

// continueTime treats the age of the backup as an outage: what has expired meanwhile gets its whole undo period from now,
// and what had expired or been dropped before keeps the rest of its own.
func (tx *transaction) continueTime(source *header) {
	now, isConfirmed := tx.now, tx.HasConfirmedTime
	tx.now, tx.HasConfirmedTime = source.Time, source.HasConfirmedTime
	tx.setTimeConfirmed(false)
	tx.now, tx.TimeSteps = now, source.TimeSteps
	tx.addTimeStep(source.Time, now)
	tx.setTimeConfirmed(isConfirmed)
	if tx.version >= version5 {
		tx.Restores = append(slices.Clone(source.Restores), catalog.RestoreTimes{BackupTime: source.Time, Time: now})
	}
}
