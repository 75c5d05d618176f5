package kv

import "iter"

// loadCommitBytes is large enough to amortize the syncs of a commit, and bounds a Loader's memory.
const loadCommitBytes = 4 << 20

// Loader writes any number of pairs to a store, in commits of bounded size.
type Loader struct {
	commit       func(changes iter.Seq2[[]byte, []byte]) error
	pending      Overlay
	pendingBytes int
}

// NewLoader returns a Loader that calls commit, which works like Store.Commit.
func NewLoader(commit func(changes iter.Seq2[[]byte, []byte]) error) *Loader {
	return &Loader{commit: commit}
}

// Put copies a pair, which is durable after the next Flush.
func (l *Loader) Put(key, value []byte) error {
	l.pending.Put(key, value)
	if l.pendingBytes += len(key) + len(value); l.pendingBytes < loadCommitBytes {
		return nil
	}
	return l.Flush()
}

// Flush commits the pending pairs.
func (l *Loader) Flush() error {
	changes := l.pending.ListChanges()
	l.pending, l.pendingBytes = Overlay{}, 0
	return l.commit(changes)
}
