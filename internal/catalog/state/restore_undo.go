package state

import (
	"bytes"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// The records of keepBoth are too many to stage, because FinishRestore would have to move them all. They are written in place,
// and the next attempt reverts them, so a failed restore leaves nothing of its backup.

// undoRecord reverts the writes of one RestoreRecords.
type undoRecord struct {
	AddedKeys [][]byte `cbor:"1,keyasint,omitempty"`
	// Replaced has the target's pairs that the command has deleted or overwritten.
	Replaced []kv.Pair `cbor:"2,keyasint,omitempty"`
}

// newUndoKey sorts the latest step first.
func newUndoKey(step RestoreStep) []byte { return newKey(undoPrefix, ^uint64(step)) }

// prepareWrite must precede a write of key. It deletes the target's record under key with its later parts,
// because the backup may have the same receipt in another number of parts.
func (u *undoRecord) prepareWrite(store kv.Writer, key []byte) {
	u.AddedKeys = append(u.AddedKeys, key)
	if store.Get(key) == nil {
		return
	}
	for partKey, part := range kv.ScanPrefix(store, key) {
		u.Replaced = append(u.Replaced, kv.Pair{Key: bytes.Clone(partKey), Value: bytes.Clone(part)})
		store.Delete(partKey)
	}
}

func (u *undoRecord) save(store kv.Writer, step RestoreStep) {
	if len(u.AddedKeys) > 0 {
		store.Put(newUndoKey(step), wire.Marshal(u))
	}
}

// revertWrites returns the number of keys that it has written.
func (u *undoRecord) revertWrites(store kv.Writer) int {
	for _, key := range u.AddedKeys {
		store.Delete(key)
	}
	for _, pair := range u.Replaced {
		store.Put(pair.Key, pair.Value)
	}
	return len(u.AddedKeys) + len(u.Replaced)
}
