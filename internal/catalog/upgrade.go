package catalog

// LegacyRetraction is a retracted batch that a release before 0.3.0 stored. The catalog may have forgotten its key, and
// has no digest of its request, so a request with the same number of records from the same period may repeat it.
type LegacyRetraction struct {
	Batch       BatchID `cbor:"1,keyasint"`
	RecordCount uint64  `cbor:"2,keyasint"`
	// MinTime and MaxTime bound the times of the batch's extent. MinTime > MaxTime if no record has a time.
	MinTime int64 `cbor:"3,keyasint"`
	MaxTime int64 `cbor:"4,keyasint"`
}

// UpgradeChoice is an administrator's decision on state of a release before 0.3.0 that has two interpretations.
// The values are stored in the log, and are the names of the subcommands of "shardstat upgrade".
type UpgradeChoice string

const (
	// ConfirmNames states that release 0.2.0 did not give a table name to another table.
	ConfirmNames UpgradeChoice = "confirm-names"
	// KeepRejects lets the retraction of a batch leave the rejects that no record links to it.
	KeepRejects UpgradeChoice = "keep-rejects"
	// AllowResends lets requests be stored that may repeat a LegacyRetraction.
	AllowResends UpgradeChoice = "allow-resends"
)
