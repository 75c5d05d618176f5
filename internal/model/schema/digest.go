package schema

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// DefinitionDigest identifies one revision of a table's definition: its ID, its name, its columns and their checks. A counter
// would not do, because a catalog that has lost the end of its log issues a counter's values again.
// The catalog's log stores digests, so their computation is part of its format.
type DefinitionDigest uint64

// String returns 16 hexadecimal digits.
func (d DefinitionDigest) String() string { return fmt.Sprintf("%016x", uint64(d)) }

// ComputeDigest returns the digest of t, which is never zero.
func (t *Table) ComputeDigest() DefinitionDigest {
	var writer wire.Writer
	writer.PutUint(uint64(t.ID))
	writer.PutString(t.Name)
	for _, column := range t.Columns {
		writer.PutUint(uint64(column.ID))
		writer.PutString(column.Name)
		writer.PutUint(uint64(column.Type))
		writer.PutCount(column.MaxLength)
		writer.PutString(column.GeneratedAs)
		if column.Precision > 0 { // The digests of earlier releases stay valid.
			writer.PutCount(column.Precision)
			writer.PutCount(column.Scale)
		}
	}
	for _, check := range t.ColumnChecks {
		writer.PutUint(uint64(check.ID))
	}
	if t.LegacyRetractionsRevision != 0 {
		writer.PutUint(t.LegacyRetractionsRevision)
	}
	return DefinitionDigest(max(xxh3.Hash(writer.Buffer), 1))
}
