package state

import (
	"bytes"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// Each member migrates its own checkpoint, and the checkpoints are at different log indexes. The
// members stay equivalent because an earlier release's command in the log keeps its effect (see
// Proposal.Version): it gives the same answers whether it is applied before or after the migration.

// migrationKeyCount is the number of keys that one call of Migrate converts, which bounds its memory.
const migrationKeyCount = 50_000

// migrationStep converts every record with one prefix, in the order of their keys.
type migrationStep struct {
	prefix  keyPrefix
	convert func(store kv.Writer, key, encoded []byte)
}

// migrationStepsByVersion holds the steps from each version to the next.
var migrationStepsByVersion = map[int][]migrationStep{
	version1: {
		{version1LoadBatchPrefix, convertLoadBatch},
		{version1CommitPrefix, convertCommits},
		{identityPrefix, convertIdentity},
	},
	version2: {{loadPrefix, convertLoad}},
	version3: {},
	version4: {{loadPrefix, addDerivedKeys}, {retractedLoadPrefix, addRetractedTagKey}},
}

// migrationProgress is stored together with the converted records, so a migration resumes after a crash.
type migrationProgress struct {
	Step    int    `cbor:"1,keyasint"`
	NextKey []byte `cbor:"2,keyasint"`
}

// Migrate implements consensus.StateMachine.
func (*Machine) Migrate(store kv.Writer) (isCurrent bool) {
	return migrateKeys(store, migrationKeyCount)
}

// migrateKeys converts up to keyCount keys, unless the state is current.
func migrateKeys(store kv.Writer, keyCount int) (isCurrent bool) {
	stored := getRecord[header](store, newKey(headerPrefix))
	if stored == nil || migrationStepsByVersion[stored.Version] == nil {
		return true
	}
	migrationSteps := migrationStepsByVersion[stored.Version]
	progress := getRecord[migrationProgress](store, newKey(migrationPrefix))
	if progress == nil {
		progress = new(migrationProgress)
	}
	for ; progress.Step < len(migrationSteps); progress.Step, progress.NextKey = progress.Step+1, nil {
		step := migrationSteps[progress.Step]
		if progress.NextKey == nil {
			progress.NextKey = newKey(step.prefix)
		}
		for key, encoded := range store.Scan(progress.NextKey, newKey(step.prefix+1)) {
			if keyCount--; keyCount < 0 {
				progress.NextKey = bytes.Clone(key)
				store.Put(newKey(migrationPrefix), wire.Marshal(progress))
				return false
			}
			step.convert(store, key, encoded)
		}
	}
	if stored.Version == version1 {
		// Overestimating LastSnapshot only adds a version to the history of each open extent.
		stored.LastSnapshot = stored.Revision
	}
	if stored.Version < version3 {
		stored.LegacySchemaRevision = stored.SchemaRevision
	}
	stored.Version++
	store.Put(newKey(headerPrefix), wire.Marshal(stored))
	store.Delete(newKey(migrationPrefix))
	return false
}

// migrateRestoredRecords repeats the migrations for a restore of an earlier release that is applied after them, whose commands
// have stored that release's records. The steps from version 2 on, the first with backups, are idempotent.
func (tx *transaction) migrateRestoredRecords() {
	for version := max(tx.version, version2); version < formatVersion; version++ {
		for _, step := range migrationStepsByVersion[version] {
			for key, encoded := range kv.ScanPrefix(tx.store, newKey(step.prefix)) {
				step.convert(changeWriter{tx.store}, key, encoded)
			}
		}
	}
}

// changeWriter omits the writes that change nothing, so a command holds in memory only what the migration has missed.
type changeWriter struct{ kv.Writer }

func (w changeWriter) Put(key, value []byte) {
	if stored := w.Get(key); stored == nil || !bytes.Equal(stored, value) {
		w.Writer.Put(key, value)
	}
}
