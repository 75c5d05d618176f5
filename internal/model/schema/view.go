package schema

// View is a named query. It is immutable.
type View struct {
	// ID is assigned by the catalog, and is that of no table.
	ID   TableID `cbor:"7,keyasint"`
	Name string  `cbor:"1,keyasint"`
	// Query is the text of a SELECT, which is the format least likely to change between releases.
	Query string `cbor:"2,keyasint"`
	// Columns has the names and the types of the result. Their IDs count from 1.
	Columns []Column `cbor:"3,keyasint"`
	// As in PostgreSQL, the quoted literals of Query keep the meaning that they had in the time zone TimeZone at the Unix microsecond CreatedAt.
	TimeZone  string `cbor:"4,keyasint"`
	CreatedAt int64  `cbor:"5,keyasint"`
	// Sources are the tables and the views that Query names. None can be dropped while the view exists.
	Sources []ViewSource `cbor:"6,keyasint,omitempty"`
}

// ViewSource is a table or a view as another view's query sees it.
type ViewSource struct {
	Name string `cbor:"1,keyasint"`
	// UsedColumns are the columns of a table that the query names, also through *. None can be dropped while the view exists.
	UsedColumns []string `cbor:"2,keyasint,omitempty"`
	// ID is that of the table or the view, which another one with its name does not have.
	ID TableID `cbor:"4,keyasint"`
	// Columns are the columns that a table had when the view was created. The query sees no other, so a new column cannot change its meaning.
	Columns []string `cbor:"3,keyasint,omitempty"`
}

// FindSource returns the source with the given name, or nil.
func (v *View) FindSource(name string) *ViewSource {
	for index := range v.Sources {
		if v.Sources[index].Name == name {
			return &v.Sources[index]
		}
	}
	return nil
}

// Describe returns the view as an element of a list of tables.
func (v *View) Describe() *Table {
	return &Table{ID: v.ID, Name: v.Name, Columns: v.Columns, ViewQuery: v.Query}
}
