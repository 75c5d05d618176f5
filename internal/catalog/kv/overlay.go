package kv

import (
	"bytes"
	"iter"

	"github.com/tidwall/btree"
)

// tree is an ordered map with constant-time copies.
type tree = btree.Map[string, []byte]

// Overlay is a Writer that buffers changes in memory, on top of a base Reader.
// The zero Overlay has an empty base. It is not safe for concurrent use.
type Overlay struct {
	// Base may be replaced by a Reader with the same content.
	Base    Reader
	changes tree // a nil value is a deletion
}

// Get implements Reader.
func (o *Overlay) Get(key []byte) []byte {
	if value, changed := o.changes.Get(string(key)); changed || o.Base == nil {
		return value
	}
	return o.Base.Get(key)
}

// Put implements Writer.
func (o *Overlay) Put(key, value []byte) { o.changes.Set(string(key), append([]byte{}, value...)) }

// Delete implements Writer.
func (o *Overlay) Delete(key []byte) { o.changes.Set(string(key), nil) }

// ListChanges yields the buffered changes in the form that Store.Commit takes.
// It may run concurrently with Get and Scan, and does not observe later writes.
func (o *Overlay) ListChanges() iter.Seq2[[]byte, []byte] {
	return scanTree(o.changes.Copy(), nil, nil)
}

// CopyOnto returns a copy of o, and of the overlays below it, on top of base. It takes constant time per overlay.
func (o *Overlay) CopyOnto(base Reader) *Overlay {
	if lower, isOverlay := o.Base.(*Overlay); isOverlay {
		base = lower.CopyOnto(base)
	}
	return &Overlay{Base: base, changes: *o.changes.Copy()}
}

// Scan implements Reader.
func (o *Overlay) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range o.mergeChanges(start, end) {
			if value != nil && !yield(key, value) {
				return
			}
		}
	}
}

// mergeChanges is Scan with deletions included, as nil values.
func (o *Overlay) mergeChanges(start, end []byte) iter.Seq2[[]byte, []byte] {
	if o.Base == nil {
		return scanTree(o.changes.Copy(), start, end)
	}
	return func(yield func(key, value []byte) bool) {
		change := o.changes.Copy().Iter()
		hasChange := change.Seek(string(start))
		yieldChangesBelow := func(limit []byte) bool {
			for ; hasChange && isBelow(change.Key(), limit); hasChange = change.Next() {
				if !yield([]byte(change.Key()), change.Value()) {
					return false
				}
			}
			return true
		}
		for key, value := range o.Base.Scan(start, end) {
			if !yieldChangesBelow(key) {
				return
			}
			isReplaced := hasChange && change.Key() == string(key)
			if !isReplaced && !yield(key, value) {
				return
			}
		}
		yieldChangesBelow(end)
	}
}

func scanTree(pairs *tree, start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		pairs.Ascend(string(start), func(key string, value []byte) bool {
			return isBelow(key, end) && yield([]byte(key), value)
		})
	}
}

// isBelow reports whether key < end, where a nil end is unbounded.
func isBelow[Key string | []byte](key Key, end []byte) bool {
	return end == nil || bytes.Compare([]byte(key), end) < 0
}
