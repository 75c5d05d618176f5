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
	if len(tx.tables) > 0 || len(tx.pins) > 0 {
		return nil, errcode.New(errcode.Conflict, "the cluster is not empty: it has %d tables, %d dropped tables that are not deleted yet, and %d pins",
			len(tx.tablesByName), len(tx.tables)-len(tx.tablesByName), len(tx.pins))
	}
	// The copies of an attempt by an earlier release have snapshot.NoToken.
	if tx.RestoreAttempt != 0 && tx.version >= version4 {
		tx.FailedRestoreTokens = append(tx.FailedRestoreTokens, tx.RestoreToken)
	}
	tx.recordToken(c.Token)
	tx.RestoreAttempt, tx.RestoreToken = RestoreAttempt(tx.Revision), c.Token
	return tx.RestoreAttempt, nil
}

// ClearRecords deletes some of the records of purged tables and earlier attempts, whose keys may have another meaning in the
// backup. It returns the key at which to continue as a []byte, which is empty at the end.
type ClearRecords struct {
	Attempt  RestoreAttempt `cbor:"1,keyasint"`
	StartKey []byte         `cbor:"2,keyasint,omitempty"`
}

func (c *ClearRecords) apply(tx *transaction) (any, error) {
	if err := tx.checkRestoreAttempt(c.Attempt); err != nil {
		return nil, err
	}
	keyCount := 0
	for key := range tx.store.Scan(c.StartKey, nil) {
		// Whether the store has a record that lives in memory depends on the member's checkpoints, so those must not count.
		// The results of this cluster's requests stay valid.
		if !IsExported(key) || isMemoryRecord(key) || isRequestKey(key) {
			continue
		}
		if keyCount++; keyCount > clearedKeyCount {
			return slices.Clone(key), nil
		}
		tx.store.Delete(key)
	}
	return []byte{}, nil
}

func isMemoryRecord(key []byte) bool {
	return slices.Contains([]keyPrefix{headerPrefix, tablePrefix, extentPrefix, pinPrefix, openChunkPrefix}, keyPrefix(key[0]))
}

// RestoreRecords stores pairs for which IsExported holds, and those of NewPlacementPair.
type RestoreRecords struct {
	Attempt RestoreAttempt `cbor:"1,keyasint"`
	Pairs   []kv.Pair      `cbor:"2,keyasint"`
	// IsContinuation appends the first value to that of its key, for a value that exceeds one command.
	IsContinuation bool `cbor:"3,keyasint,omitempty"`
}

// NewPlacementPair returns the pair that tells FinishRestore which workers have a complete copy of extent.
func NewPlacementPair(extent snapshot.ExtentID, workers []snapshot.WorkerID) kv.Pair {
	return kv.Pair{Key: newKey(placementPrefix, uint64(extent)), Value: wire.Marshal(workers)}
}

func (c *RestoreRecords) apply(tx *transaction) (any, error) {
	if err := tx.checkRestoreAttempt(c.Attempt); err != nil {
		return nil, err
	}
	for index, pair := range c.Pairs {
		if isMemoryRecord(pair.Key) || isRequestKey(pair.Key) {
			pair.Key = newStagedKey(pair.Key)
		}
		if index == 0 && c.IsContinuation {
			pair.Value = slices.Concat(tx.store.Get(pair.Key), pair.Value)
		}
		tx.store.Put(pair.Key, pair.Value)
	}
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
}

func (c *FinishRestore) apply(tx *transaction) (any, error) {
	if err := tx.checkRestoreAttempt(c.Attempt); err != nil {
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
	tx.continueIDs(source, c.Nonce)
	tx.publishStagedRecords(extents)
	tx.publishStagedRequests()
	tx.continueTime(source)
	tx.continueUpgrade(source)
	for _, w := range tx.workers {
		// The worker's next list is a full one, so it checks its copies, and deletes those of earlier attempts.
		if tx.version == version3 {
			w.Version3LeftoverEnd = tx.RestoredExtentEnd
		}
		tx.announceAllExtents(w)
	}
	for _, prefix := range []keyPrefix{stagedPrefix, placementPrefix} {
		for key := range kv.ScanPrefix(tx.store, newKey(prefix)) {
			tx.store.Delete(key)
		}
	}
	tx.RestoreAttempt, tx.RestoreToken, tx.FailedRestoreTokens, tx.Version3RequiresMarkers = 0, snapshot.NoToken, nil, c.Version3RequiresMarkers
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
	tx.NextExtent, tx.MinExtent, tx.FirstEpoch, tx.SweepCursor = source.NextExtent, 0, source.FirstEpoch, nil
	if tx.LegacySchemaRevision = source.LegacySchemaRevision; source.Version < version3 {
		tx.LegacySchemaRevision = source.SchemaRevision
	}
	tx.LegacyRetractionsIndexedAt = source.LegacyRetractionsIndexedAt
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

// publishStagedRequests keeps the requests whose effects are in the backup from being applied again. Their results remain
// valid, because a restore preserves the IDs of tables, batches and snapshots.
func (tx *transaction) publishStagedRequests() {
	for stagedKey, encoded := range kv.ScanPrefix(tx.store, newStagedKey(newKey(requestPrefix))) {
		tx.store.Put(stagedKey[len(newStagedKey(nil)):], encoded)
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
}
