package state

// SetProjectionColumns changes the table options projected_columns and unprojected_columns. It has no result.
type SetProjectionColumns struct {
	Table string `cbor:"1,keyasint"`
	// Lists is the argument of schema.ProjectionColumns.WithLists.
	Lists map[string][]string `cbor:"2,keyasint"`
}

// apply seals the open extents, because a day file follows the options that the batches of its extent were written with.
func (c *SetProjectionColumns) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Table)
	if err != nil {
		return nil, err
	}
	changed := *t.Definition.Schema
	if changed.Layout.Projections, err = changed.Layout.Projections.WithLists(&changed, c.Lists); err != nil || changed.Layout == t.Definition.Schema.Layout {
		return nil, err
	}
	definition := *t.Definition
	definition.Schema = &changed
	tx.redefineTable(t, &definition)
	tx.sealExtentsOfTable(t)
	return nil, nil
}
