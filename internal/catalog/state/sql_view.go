package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// This file has the views of SQL. A View, in contrast, is one table in one snapshot.

// viewRecord is a view that exists from the revision CreatedAt until the revision in its key.
type viewRecord struct {
	View      *schema.View     `cbor:"1,keyasint"`
	CreatedAt catalog.Revision `cbor:"2,keyasint"`
}

// notDropped is the revision in the key of a view that still exists.
const notDropped = catalog.Revision(math.MaxUint64)

func newViewKey(name string, droppedAt catalog.Revision) []byte {
	return appendNumbers(append(newKey(viewPrefix, uint64(len(name))), name...), uint64(droppedAt))
}

// FindSQLView returns the view that had name at revision, or nil.
func FindSQLView(store kv.Reader, name string, revision catalog.Revision) *schema.View {
	for _, encoded := range store.Scan(newViewKey(name, revision+1), append(newViewKey(name, notDropped), 0)) {
		if record := decodeRecord[viewRecord](encoded); record.CreatedAt <= revision {
			return record.View
		}
	}
	return nil
}

// FindCurrentSQLView returns the view that has name now, or nil.
func FindCurrentSQLView(store kv.Reader, name string) *schema.View {
	if record := getRecord[viewRecord](store, newViewKey(name, notDropped)); record != nil {
		return record.View
	}
	return nil
}

// ListSQLViews returns the views that exist now.
func ListSQLViews(store kv.Reader) (views []*schema.View) {
	for key, encoded := range kv.ScanPrefix(store, newKey(viewPrefix)) {
		if catalog.Revision(getLastNumber(key)) == notDropped {
			views = append(views, decodeRecord[viewRecord](encoded).View)
		}
	}
	return views
}

// checkNoView returns an error if a view has the name that a table is about to get.
func (tx *transaction) checkNoView(name string) error {
	if FindCurrentSQLView(tx.store, name) != nil {
		return errcode.New(errcode.Conflict, "view %q already exists", name)
	}
	return nil
}

// checkNoDependentView returns an error if a view reads the table or view name or, unless column is empty, that column of it.
func (tx *transaction) checkNoDependentView(name, column string) error {
	for _, view := range ListSQLViews(tx.store) {
		switch source := view.FindSource(name); {
		case source == nil:
		case column == "":
			return errcode.New(errcode.Conflict, "cannot drop %q: view %q depends on it; drop that view first", name, view.Name)
		case slices.Contains(source.UsedColumns, column):
			return errcode.New(errcode.Conflict, "cannot drop column %q of table %q: view %q depends on it; drop that view first", column, name, view.Name)
		}
	}
	return nil
}

// CreateView has no result. It fails if a source of the view has been replaced, or has lost a column, since the view was bound.
type CreateView struct {
	View schema.View `cbor:"1,keyasint"`
	// Nonce is the random number for the ID.
	Nonce uint64 `cbor:"180,keyasint,omitempty"`
}

func (c *CreateView) apply(tx *transaction) (any, error) {
	view := c.View
	if tx.tablesByName[view.Name] != nil {
		return nil, errcode.New(errcode.Conflict, "table %q already exists", view.Name)
	}
	if err := cmp.Or(catalog.CheckName("view", view.Name), tx.checkNoView(view.Name)); err != nil {
		return nil, err
	}
	if len(ListSQLViews(tx.store)) >= catalog.MaxTableCount {
		return nil, errcode.New(errcode.InvalidInput, "cannot create view %q: the limit is %d views", view.Name, catalog.MaxTableCount)
	}
	for _, source := range view.Sources {
		if !tx.hasSource(source) {
			return nil, errcode.New(errcode.Conflict, "%q was dropped or changed while view %q was created", source.Name, view.Name)
		}
	}
	view.ID = tx.issueTableID(c.Nonce)
	tx.store.Put(newViewKey(view.Name, notDropped), wire.Marshal(viewRecord{View: &view, CreatedAt: tx.Revision}))
	return nil, nil
}

func (tx *transaction) hasSource(source schema.ViewSource) bool {
	if view := FindCurrentSQLView(tx.store, source.Name); view != nil {
		return view.ID == source.ID
	}
	t := tx.tablesByName[source.Name]
	return t != nil && t.getID() == source.ID && !slices.ContainsFunc(source.UsedColumns, func(name string) bool {
		_, exists := t.Definition.Schema.FindColumn(name)
		return !exists
	})
}

// DropView has no result. The snapshots in which the view existed keep it.
type DropView struct {
	Name     string `cbor:"1,keyasint"`
	IfExists bool   `cbor:"2,keyasint,omitempty"`
}

func (c *DropView) apply(tx *transaction) (any, error) {
	record := getRecord[viewRecord](tx.store, newViewKey(c.Name, notDropped))
	switch {
	case tx.tablesByName[c.Name] != nil:
		return nil, errcode.New(errcode.InvalidInput, "%q is not a view: use DROP TABLE", c.Name)
	case record == nil && c.IfExists:
		return nil, nil
	case record == nil:
		return nil, errcode.New(errcode.NotFound, "view %q does not exist", c.Name)
	}
	if err := tx.checkNoDependentView(c.Name, ""); err != nil {
		return nil, err
	}
	tx.store.Delete(newViewKey(c.Name, notDropped))
	tx.store.Put(newViewKey(c.Name, tx.Revision), wire.Marshal(record))
	return nil, nil
}
