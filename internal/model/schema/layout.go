package schema

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// RowOrder is the order in which a worker stores a table's records. It changes
// the cost of queries, never an answer. The numbers are part of the stored and wire formats.
type RowOrder uint8

const (
	// AutomaticOrder lets each release use the order that is best for request logs.
	AutomaticOrder RowOrder = iota
	// KeyOrder sorts by the cluster column, the key column and time.
	KeyOrder
	// HybridOrder is KeyOrder for the records of frequent keys, and TimeOrder for the others.
	HybridOrder
	// TimeOrder sorts by time, and by the cluster column within short spans of time.
	TimeOrder
)

// Layout is a table's declared storage layout. Workers choose from the data what it leaves at zero.
type Layout struct {
	Order RowOrder `cbor:"1,keyasint,omitempty"`
	// KeyColumn is the column that is ranked most often, such as the URL.
	KeyColumn ColumnID `cbor:"2,keyasint,omitempty"`
	// ClusterColumn is the column that queries most often select one value of, such as the customer.
	ClusterColumn ColumnID `cbor:"3,keyasint,omitempty"`
	// Projections overrides the choice of the columns that day files have projections for.
	Projections ProjectionColumns `cbor:"4,keyasint,omitzero" json:",omitzero"`
}

// MaxProjectionColumns is the length of each list of ProjectionColumns.
const MaxProjectionColumns = 8

// ProjectionColumns has two lists of columns, which are padded with zeros. They are arrays, so that a Layout is comparable.
type ProjectionColumns struct {
	// Included columns get projections whatever they cost, and Excluded ones get none.
	Included [MaxProjectionColumns]ColumnID `cbor:"1,keyasint"`
	Excluded [MaxProjectionColumns]ColumnID `cbor:"2,keyasint"`
}

// ListReferences returns a pointer to each element of both lists.
func (p *ProjectionColumns) ListReferences() (references []*ColumnID) {
	for index := range MaxProjectionColumns {
		references = append(references, &p.Included[index], &p.Excluded[index])
	}
	return references
}

// These table options set ProjectionColumns.Included and ProjectionColumns.Excluded.
const (
	ProjectedOption   = "projected_columns"
	UnprojectedOption = "unprojected_columns"
)

// WithLists returns p with the list of each option in lists replaced by the named columns of table. No column may then be in both.
func (p *ProjectionColumns) WithLists(table *Table, lists map[string][]string) (changed ProjectionColumns, _ error) {
	changed = *p
	for index, ids := range []*[MaxProjectionColumns]ColumnID{&changed.Included, &changed.Excluded} {
		option := []string{ProjectedOption, UnprojectedOption}[index]
		names, isChanged := lists[option]
		if len(names) > len(ids) {
			return *p, errcode.New(errcode.InvalidInput, "table option %s lists %d columns, expected at most %d", option, len(names), len(ids))
		} else if isChanged {
			clear(ids[:])
		}
		for position, name := range names {
			column, isColumn := table.FindColumn(name)
			if ids[position] = column.ID; !isColumn {
				return *p, errcode.New(errcode.InvalidInput, "table option %s lists %.100q, which is not a column of the table", option, name)
			}
		}
	}
	for _, column := range table.Columns {
		if slices.Contains(changed.Included[:], column.ID) && slices.Contains(changed.Excluded[:], column.ID) {
			return *p, errcode.New(errcode.InvalidInput, "column %q is in both %s and %s", column.Name, ProjectedOption, UnprojectedOption)
		}
	}
	return changed, nil
}
