package state

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Releases before 0.3.0 did not record which table had a name, which rejects belong to a batch, or which request stored
// a batch. An operation whose result depends on one of these facts is refused until an administrator records a choice.

// legacyBatches describes the batches that releases before 0.3.0 have stored in one table.
type legacyBatches struct {
	// ExtentEnd is above the IDs of their extents, or 0 if there are none.
	ExtentEnd snapshot.ExtentID `cbor:"1,keyasint,omitempty"`
	// Retractions lists those that were retracted since the last catalog.AllowResends, except the batches of loads.
	Retractions []catalog.LegacyRetraction `cbor:"2,keyasint,omitempty"`
	// KeepsRejects records catalog.KeepRejects.
	KeepsRejects bool `cbor:"3,keyasint,omitempty"`
}

// maybeUpgradeTables runs in the first command of version 4, which is a StartEpoch and so precedes all reads. Migrate
// cannot do this work: the earlier commits that remain in the log carry digests of the definitions before the upgrade.
func (tx *transaction) maybeUpgradeTables() {
	if tx.version < version4 || tx.HasUpgradedTables {
		return
	}
	tx.HasUpgradedTables = true
	for _, t := range tx.tables {
		tx.migrateGeneratedColumns(t)
		tx.recordLegacyBatches(t)
	}
}

func (tx *transaction) recordLegacyBatches(t *table) {
	for _, listed := range t.entries {
		e := listed.extent
		// LegacyIdentitiesEnd is KeyLifetime after the table's first commit of release 0.3.0.
		if end := t.LegacyIdentitiesEnd; e.Totals.BatchCount == 0 || end != nil && !hasElapsed(catalog.KeyLifetime, e.Time, *end) {
			continue
		}
		t.Legacy.ExtentEnd = e.ID + 1
		tx.saveTable(t)
		if len(e.Retractions) > 0 {
			tx.recordLegacyRetractions(t, e, func(sequence snapshot.Sequence) bool { return e.findRetraction(sequence) != nil })
		}
	}
}

// recordLegacyRetractions adds the selected batches of e to t.Legacy.Retractions.
func (tx *transaction) recordLegacyRetractions(t *table, e *extent, isSelected func(snapshot.Sequence) bool) {
	retractions := t.Legacy.Retractions
	for batch := range tx.listBatches(e) {
		if batch.load == "" && batch.size.RecordCount > 0 && isSelected(batch.sequence) {
			retractions = append(retractions, catalog.LegacyRetraction{
				Batch: catalog.BatchID{Extent: e.ID, Sequence: batch.sequence}, RecordCount: batch.size.RecordCount,
				MinTime: e.Totals.MinTime, MaxTime: e.Totals.MaxTime,
			})
		}
	}
	if len(retractions) > len(t.Legacy.Retractions) {
		tx.setLegacyRetractions(t, retractions)
	}
}

// setLegacyRetractions also changes the digest of the definition, so that a worker with the previous list cannot commit.
func (tx *transaction) setLegacyRetractions(t *table, retractions []catalog.LegacyRetraction) {
	definition, changed := *t.Definition, *t.Definition.Schema
	t.Legacy.Retractions, definition.Schema, changed.LegacyRetractionsRevision = retractions, &changed, uint64(tx.Revision)
	tx.redefineTable(t, &definition)
}

// listLegacyRetractions omits the batches whose extents have been deleted.
func (m *Machine) listLegacyRetractions(t *table) []catalog.LegacyRetraction {
	return slices.DeleteFunc(slices.Clone(t.Legacy.Retractions), func(retracted catalog.LegacyRetraction) bool {
		return m.extents[retracted.Batch.Extent] == nil
	})
}

// prepareLegacyRetraction must precede the retraction of one batch of e. After an error, nothing has changed.
func (tx *transaction) prepareLegacyRetraction(t *table, e *extent, sequence snapshot.Sequence) error {
	if e.ID >= t.Legacy.ExtentEnd || e.findRetraction(sequence) != nil {
		return nil
	}
	if rejects := tx.tablesByName[schema.GetRejectsTableName(t.getName())]; rejects != nil && rejects.Legacy.ExtentEnd != 0 && !t.Legacy.KeepsRejects {
		return errcode.New(errcode.Conflict, "batch %d.%d may have rejects in table %q, but a release before 0.3.0 did not record which they are; "+
			"to retract such batches without their rejects, run 'shardstat upgrade %s --table %s'", e.ID, sequence, rejects.getName(), catalog.KeepRejects, t.getName())
	}
	tx.recordLegacyRetractions(t, e, func(other snapshot.Sequence) bool { return other == sequence })
	return nil
}

// checkLegacyName returns a conflict if name may have meant another table than today's in the snapshot at revision.
// An undrop of release 0.2.0 could rename a table without a record. Release 0.1.0, which precedes FirstEpoch, had no undrop.
func (m *Machine) checkLegacyName(name string, revision catalog.Revision) error {
	if revision >= m.LegacySchemaRevision || m.LegacySchemaRevision < m.FirstEpoch || m.boundTableCount(revision) <= 1 {
		return nil
	}
	since, isConfirmed := m.ConfirmedNames[name]
	if !isConfirmed {
		since, isConfirmed = m.ConfirmedNames[""]
	}
	if isConfirmed && revision >= since {
		return nil
	}
	return errcode.New(errcode.Conflict, "it is not recorded which table was named %q in snapshot %d, because release 0.2.0 has changed tables since; "+
		"if no 'undrop --as' of that release gave the name to another table, run 'shardstat upgrade %s --table %s'", name, revision, catalog.ConfirmNames, name)
}

// boundTableCount returns at least the number of tables that had been created at revision, including those deleted since.
func (m *Machine) boundTableCount(revision catalog.Revision) int {
	endID := m.NextTable
	for id, t := range m.tables {
		if t.CreatedAt > revision {
			endID = min(endID, id)
		}
	}
	return int(endID) - 1
}

// RecordUpgradeChoice has no result.
type RecordUpgradeChoice struct {
	Choice catalog.UpgradeChoice `cbor:"1,keyasint"`
	// Table is empty if the choice applies to every table.
	Table string `cbor:"2,keyasint,omitempty"`
	// Since, if not zero, restricts catalog.ConfirmNames to that snapshot and the later ones.
	Since snapshot.ID `cbor:"3,keyasint,omitempty"`
}

func (c *RecordUpgradeChoice) apply(tx *transaction) (any, error) {
	switch {
	case c.Choice == catalog.ConfirmNames:
		return nil, tx.confirmName(c.Table, catalog.Revision(c.Since))
	case c.Choice != catalog.KeepRejects && c.Choice != catalog.AllowResends:
		return nil, errcode.New(errcode.NotFound, "the choice is %.80q; expected %s, %s or %s", c.Choice, catalog.ConfirmNames, catalog.KeepRejects, catalog.AllowResends)
	case c.Since != 0:
		return nil, errcode.New(errcode.InvalidInput, "only %s has the parameter since", catalog.ConfirmNames)
	}
	tables := tx.listTables()
	if c.Table != "" {
		t, err := tx.findTable(c.Table)
		if err != nil {
			return nil, err
		}
		tables = []*table{t}
	}
	for _, t := range tables {
		if c.Choice == catalog.KeepRejects {
			t.Legacy.KeepsRejects = true
			tx.saveTable(t)
		} else if len(t.Legacy.Retractions) > 0 {
			tx.setLegacyRetractions(t, nil)
		}
	}
	return nil, nil
}

// confirmName accepts a name that no table has now, because the earlier snapshots of a renamed or pinned table still use it.
func (tx *transaction) confirmName(name string, since catalog.Revision) error {
	if len(name) > catalog.MaxNameBytes {
		return catalog.CheckName("table", name)
	}
	if _, exists := tx.ConfirmedNames[name]; !exists && len(tx.ConfirmedNames) >= catalog.MaxTableCount {
		return errcode.New(errcode.InvalidInput, "cannot confirm the name %q: the limit is %d names", name, catalog.MaxTableCount)
	}
	if tx.ConfirmedNames == nil {
		tx.ConfirmedNames = map[string]catalog.Revision{}
	}
	tx.ConfirmedNames[name] = since
	return nil
}
