package consensus

import (
	"fmt"
	"iter"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// slot is 0 or 1: the first byte of every key of one checkpoint. State copied from
// another member is staged in the unused slot, and the log file names the used
// one, so a single rename replaces log and checkpoint together.
//
// The key that consists of the slot alone holds the checkpointRecord.
type slot byte

type checkpointRecord struct {
	ClusterID uint64   `cbor:"1,keyasint"`
	Applied   position `cbor:"2,keyasint"`
}

func (s slot) getOther() slot { return s ^ 1 }

func (s slot) addPrefix(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), byte(s)), key...)
}

// commitChanges commits changes to the slot, together with record unless it is nil.
func (s slot) commitChanges(store kv.Store, changes iter.Seq2[[]byte, []byte], record *checkpointRecord) error {
	return store.Commit(func(yield func(key, value []byte) bool) {
		if record != nil && !yield(s.addPrefix(nil), wire.Marshal(record)) {
			return
		}
		for key, value := range changes {
			if !yield(s.addPrefix(key), value) {
				return
			}
		}
	})
}

// commitRecord makes the slot's keys a checkpoint.
func (s slot) commitRecord(store kv.Store, record *checkpointRecord) error {
	return s.commitChanges(store, new(kv.Overlay).ListChanges(), record)
}

// newLoader returns a kv.Loader that writes to the slot.
func (s slot) newLoader(store kv.Store) *kv.Loader {
	return kv.NewLoader(func(changes iter.Seq2[[]byte, []byte]) error { return s.commitChanges(store, changes, nil) })
}

// deleteKeys empties the slot.
func (s slot) deleteKeys(store kv.Store) error {
	return store.DeleteRange(s.addPrefix(nil), (s + 1).addPrefix(nil))
}

// checkpoint is a kv.Snapshot of the state machine's keys in one slot.
type checkpoint struct {
	checkpointRecord
	slot     slot
	snapshot kv.Snapshot
}

// openCheckpoint returns the slot's latest checkpoint. Its record is zero if there is none.
func (s slot) openCheckpoint(store kv.Store) (*checkpoint, error) {
	snapshot, err := store.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	opened := &checkpoint{slot: s, snapshot: snapshot}
	var encoded []byte
	if err := kv.CatchReadFailure(func() { encoded = snapshot.Get(s.addPrefix(nil)) }); err != nil {
		snapshot.Close()
		return nil, err
	}
	if encoded != nil {
		if err := wire.Unmarshal(encoded, &opened.checkpointRecord); err != nil {
			snapshot.Close()
			return nil, fmt.Errorf("%w: %w", errCorrupt, err)
		}
	}
	return opened, nil
}

func (c *checkpoint) Get(key []byte) []byte { return c.snapshot.Get(c.slot.addPrefix(key)) }

func (c *checkpoint) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	slotEnd := (c.slot + 1).addPrefix(nil)
	if end != nil {
		slotEnd = c.slot.addPrefix(end)
	}
	return func(yield func(key, value []byte) bool) {
		for key, value := range c.snapshot.Scan(c.slot.addPrefix(start), slotEnd) {
			if len(key) > 1 && !yield(key[1:], value) {
				return
			}
		}
	}
}

func (c *checkpoint) Close() { c.snapshot.Close() }
