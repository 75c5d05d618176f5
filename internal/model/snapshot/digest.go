package snapshot

// RowDigest summarizes the decoded rows of a copy. It depends on neither the boundaries nor the format of its files.
type RowDigest struct {
	_ struct{} `cbor:",toarray"`
	// Hash covers the values of each row, and the batch that it belongs to.
	Hash        uint64
	RecordCount uint64
	// MinTime and MaxTime bound the non-NULL values of the time column. Without such a value, MinTime > MaxTime.
	MinTime, MaxTime int64
}

// HasSameRows ignores the times, because the time column of a table can change between two digests.
func (d RowDigest) HasSameRows(other RowDigest) bool {
	return d.Hash == other.Hash && d.RecordCount == other.RecordCount
}
