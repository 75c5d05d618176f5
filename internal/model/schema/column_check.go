package schema

// ColumnCheckID identifies a ColumnCheck. Zero identifies none.
type ColumnCheckID uint64

// ColumnCheck is a generated column that ADD COLUMN is computing for the stored records. No scan can catch up with
// steady ingest, so workers compute it for each new batch meanwhile, and tell the catalog if the expression fails.
type ColumnCheck struct {
	ID     ColumnCheckID `cbor:"1,keyasint"`
	Column Column        `cbor:"2,keyasint"`
}

// ColumnCheckSet has bit n set for element n of Table.ColumnChecks.
type ColumnCheckSet uint16

// MaxColumnCheckCount is the number of bits in a ColumnCheckSet.
const MaxColumnCheckCount = 16

// ComputeClientDigest returns the digest of only those parts of t that affect how a client encodes a batch.
func (t *Table) ComputeClientDigest() DefinitionDigest {
	return (&Table{ID: t.ID, Name: t.Name, Columns: t.Columns}).ComputeDigest()
}

// WithColumnChecks returns a copy of t with other checks.
func (t *Table) WithColumnChecks(checks []ColumnCheck) *Table {
	changed := *t
	changed.ColumnChecks = checks
	return &changed
}
