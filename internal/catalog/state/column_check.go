package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// A check is part of the table's definition, so every batch that is committed after BeginColumnCheck has been
// checked by its worker. A snapshot that is taken after that command has all the others.

// failedCheck names the first batch for which the expression of a schema.ColumnCheck has failed.
type failedCheck struct {
	_     struct{} `cbor:",toarray"`
	Check schema.ColumnCheckID
	Batch catalog.BatchID
}

// BeginColumnCheck returns a schema.ColumnCheckID. AddColumn or EndColumnCheck ends the check, and later checks can displace it.
type BeginColumnCheck struct {
	Table  schema.TableID `cbor:"1,keyasint"`
	Column schema.Column  `cbor:"2,keyasint"`
}

func (c *BeginColumnCheck) apply(tx *transaction) (any, error) {
	t, err := tx.findTableByID(c.Table)
	if err != nil {
		return nil, err
	}
	tx.retractUnattachedRejects(t) // The scan includes hidden batches, and no operator could retract these.
	id := schema.ColumnCheckID(tx.Revision)
	checks := append(slices.Clip(t.Definition.Schema.ColumnChecks), schema.ColumnCheck{ID: id, Column: c.Column})
	tx.setColumnChecks(t, t.Definition.Schema, checks[max(0, len(checks)-schema.MaxColumnCheckCount):])
	return id, nil
}

// EndColumnCheck removes a check whose column is not added. It has no result.
type EndColumnCheck struct {
	Table schema.TableID       `cbor:"1,keyasint"`
	Check schema.ColumnCheckID `cbor:"2,keyasint"`
}

func (c *EndColumnCheck) apply(tx *transaction) (any, error) { //nolint:unparam // Command fixes the signature.
	if t := tx.tables[c.Table]; t != nil && t.hasColumnCheck(c.Check) {
		tx.setColumnChecks(t, t.Definition.Schema, t.omitColumnChecks(func(check schema.ColumnCheck) bool { return check.ID == c.Check }))
	}
	return nil, nil
}

// ListTablesWithColumnChecks returns the definitions that have a check, including those of dropped tables, in no order.
func (m *Machine) ListTablesWithColumnChecks() (tables []*schema.Table) {
	for _, t := range m.tables {
		if len(t.Definition.Schema.ColumnChecks) > 0 {
			tables = append(tables, t.Definition.Schema)
		}
	}
	return tables
}

// setColumnChecks gives t the schema base with checks.
func (tx *transaction) setColumnChecks(t *table, base *schema.Table, checks []schema.ColumnCheck) *catalog.Table {
	definition := tx.redefineTable(t, &catalog.Table{Schema: base.WithColumnChecks(checks), Retention: t.Definition.Retention})
	t.FailedChecks = slices.DeleteFunc(t.FailedChecks, func(failed failedCheck) bool { return !t.hasColumnCheck(failed.Check) })
	return definition
}

func (t *table) omitColumnChecks(isOmitted func(schema.ColumnCheck) bool) (checks []schema.ColumnCheck) {
	for _, check := range t.Definition.Schema.ColumnChecks {
		if !isOmitted(check) {
			checks = append(checks, check)
		}
	}
	return checks
}

func (t *table) hasColumnCheck(id schema.ColumnCheckID) bool {
	return slices.ContainsFunc(t.Definition.Schema.ColumnChecks, func(check schema.ColumnCheck) bool { return check.ID == id })
}

func (t *table) findFailedCheck(id schema.ColumnCheckID) *failedCheck {
	if index := slices.IndexFunc(t.FailedChecks, func(failed failedCheck) bool { return failed.Check == id }); index >= 0 {
		return &t.FailedChecks[index]
	}
	return nil
}

// recordFailedChecks must accompany the commit of each batch.
func (tx *transaction) recordFailedChecks(t *table, failed schema.ColumnCheckSet, batch catalog.BatchID) {
	for index, check := range t.Definition.Schema.ColumnChecks {
		if failed&(1<<index) != 0 && t.findFailedCheck(check.ID) == nil {
			t.FailedChecks = append(t.FailedChecks, failedCheck{Check: check.ID, Batch: batch})
			tx.saveTable(t)
		}
	}
}

// confirmColumnCheck returns an error unless every batch since the beginning of a check has passed it.
func (t *table) confirmColumnCheck(id schema.ColumnCheckID, columnName string) error {
	if !t.hasColumnCheck(id) {
		return errcode.New(errcode.Conflict, "table %q was replaced or changed, or the coordinator was unreachable, "+
			"while column %q was checked; repeat the statement", t.getName(), columnName)
	}
	if failed := t.findFailedCheck(id); failed != nil {
		return errcode.New(errcode.InvalidInput, "generated column %q cannot be computed for a record of batch %s, which arrived during the check; "+
			"repeat the statement to see the error", columnName, failed.Batch)
	}
	return nil
}
