package state

import (
	"reflect"
	"slices"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// restorePolicy is what a restore does with one kind of record. The target is the cluster that the restore fills.
type restorePolicy int

const (
	// keepBackup replaces the target's records by those of the backup.
	keepBackup restorePolicy = iota + 1
	// keepBackupInMemory is keepBackup for the records that live in memory. They are staged until FinishRestore.
	keepBackupInMemory
	// keepTarget is for what describes one cluster. A backup omits it, and a restore ignores it in the backup of an earlier release.
	keepTarget
	// keepBoth adds the backup's records to the target's. An undoRecord reverts that if the attempt fails.
	keepBoth
	// dropBoth is for what is valid only in the history, or in the restore, that wrote it.
	dropBoth
	// renewFromBoth means that FinishRestore computes the new state from both.
	renewFromBoth
)

// policiesByPrefix has every keyPrefix. getRestorePolicy has the exceptions within a prefix.
var policiesByPrefix = map[keyPrefix]restorePolicy{
	headerPrefix:    keepBackupInMemory, // See policiesByHeaderField.
	tablePrefix:     keepBackupInMemory,
	extentPrefix:    keepBackupInMemory, // placeStagedExtents renews the copies and the token.
	pinPrefix:       keepBackupInMemory,
	openChunkPrefix: keepBackupInMemory,

	workerPrefix:  keepTarget,
	tokenPrefix:   keepTarget,
	termPrefix:    keepTarget,
	tableIDPrefix: keepTarget, // FinishRestore adds the IDs of the backup.

	receiptPrefix: keepBoth,
	requestPrefix: renewFromBoth, // See publishStagedRequests.

	// A claim vouches for a comparison with the loads of one history.
	claimPrefix:       dropBoth,
	sourceClaimPrefix: dropBoth,
	stagedPrefix:      dropBoth,
	placementPrefix:   dropBoth,
	undoPrefix:        dropBoth,
	migrationPrefix:   dropBoth,

	// A snapshot of the target would show the backup's data under its ID.
	snapshotPrefix:         keepBackup,
	formerNamePrefix:       keepBackup,
	viewPrefix:             keepBackup, // BeginRestore refuses a target that has a view.
	erasurePrefix:          keepBackup,
	skippedExtentsPrefix:   keepBackup,
	issuedExtentsPrefix:    keepBackup,
	followerMarkPrefix:     keepBackup,
	followerPrefix:         keepBackup, // See InvalidateLoaderReport.
	batchLoadPrefix:        keepBackup,
	batchRejectsPrefix:     keepBackup,
	retractionsPrefix:      keepBackup,
	loadExtentPrefix:       keepBackup,
	fingerprintPrefix:      keepBackup,
	retractedRequestPrefix: keepBackup,
	chunkPrefix:            keepBackup,
	identityPrefix:         keepBackup, // That includes the refusals of batches and of INSERTs.
	loadIndexCursorPrefix:  keepBackup,
	retractedLoadPrefix:    keepBackup,
	loadPrefix:             keepBackup,
	loadTagPrefix:          keepBackup,
	loadTimePrefix:         keepBackup,
	sourcePrefix:           keepBackup,
	producerPrefix:         keepBackup,
	freshnessPrefix:        keepBackup, // ConvertExportedPair derives them for an earlier release.
	loadFeedPrefix:         keepBackup,
	revealedPrefix:         keepBackup,
	idWindowPrefix:         keepBackup, // That includes the purged IDs.
	idArchivePrefix:        keepBackup,
	missingTimePrefix:      keepBackup,
	streamPrefix:           keepBackup,
}

// policiesByHeaderField has every field of header. restoreHeaderFields applies keepBackup and dropBoth.
var policiesByHeaderField = map[string]restorePolicy{
	"FirstEpoch":                 keepBackup,
	"LegacyRetractionsIndexedAt": keepBackup,
	"HasUpgradedTables":          keepBackup,
	"ConfirmedNames":             keepBackup,
	"HasQuarantinedTimes":        keepBackup,
	"HasRefusals":                keepBackup,

	"Version":               keepTarget,
	"LastEntry":             keepTarget,
	"HasBegunComparisons":   keepTarget,
	"Version3LostRestoreID": keepTarget,
	"HadNoLegacyIDOffset":   keepTarget,
	"ColumnsSkippedAt":      keepTarget,
	"RebalanceRequest":      keepTarget,
	"RebalanceLacksSpace":   keepTarget,
	"AbandonedMoveCount":    keepTarget,

	"MinExtent":           dropBoth,
	"SweepCursor":         dropBoth,
	"RestoreAttempt":      dropBoth,
	"RestoreToken":        dropBoth,
	"FailedRestoreTokens": dropBoth,
	"RestoreStep":         dropBoth,
	"HasOwnRecords":       dropBoth,

	// See continueIDs and continueTime.
	"Revision":                renewFromBoth,
	"SchemaRevision":          renewFromBoth,
	"LegacySchemaRevision":    renewFromBoth,
	"LastSnapshot":            renewFromBoth,
	"LastEpoch":               renewFromBoth,
	"Restores":                renewFromBoth,
	"NextTable":               renewFromBoth,
	"NextExtent":              renewFromBoth,
	"RestoredExtentEnd":       renewFromBoth,
	"IDOffset":                renewFromBoth,
	"Time":                    renewFromBoth,
	"HasConfirmedTime":        renewFromBoth,
	"TimeSteps":               renewFromBoth,
	"Version3RequiresMarkers": renewFromBoth,
}

// getRestorePolicy returns 0 for a prefix that this release does not have.
func getRestorePolicy(key []byte) restorePolicy {
	switch {
	case isRequestKey(key) && (!catalog.RequestID(getFirstNumber(key)).IsClientRequest() || isWorkerRequestKey(key)):
		return keepTarget // A node has sent the request, or it changes a worker.
	case isKafkaGroupKey(key):
		return keepTarget // The consumers of two clusters in one group would take each other's partitions.
	case isKeptErasureKey(key):
		return keepBoth // It belongs to receipts.
	}
	return policiesByPrefix[keyPrefix(key[0])]
}

func isKafkaGroupKey(key []byte) bool {
	return keyPrefix(key[0]) == followerMarkPrefix && string(key[1:]) == loadtag.KafkaGroupMarkID
}

// IsExported reports whether a backup includes the record under key.
func IsExported(key []byte) bool {
	policy := getRestorePolicy(key)
	return policy != keepTarget && policy != dropBoth
}

// isCleared reports whether ClearRecords deletes the record under key.
func (tx *transaction) isCleared(key []byte) bool {
	prefix := keyPrefix(key[0])
	if tx.version < version5 && slices.Contains([]keyPrefix{claimPrefix, sourceClaimPrefix}, prefix) {
		return false
	}
	if !tx.HasOwnRecords && (prefix == receiptPrefix || isKafkaGroupKey(key)) {
		return true
	}
	// Whether the store has a record that lives in memory depends on the member's checkpoints, so those must not count.
	policy := getRestorePolicy(key)
	return policy == keepBackup || policy == dropBoth
}

func (tx *transaction) restoreHeaderFields(source *header) {
	for name, policy := range policiesByHeaderField {
		field := reflect.ValueOf(&tx.header).Elem().FieldByName(name)
		switch policy {
		case keepBackup:
			field.Set(reflect.ValueOf(source).Elem().FieldByName(name))
		case dropBoth:
			field.SetZero()
		}
	}
}
