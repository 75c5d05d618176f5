package state

import (
	"encoding/binary"

	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// logEntry is the entry whose commands are being applied.
type logEntry struct{ term, index, proposer uint64 }

// BeginEntry implements consensus.StateMachine.
func (m *Machine) BeginEntry(term, index, proposer uint64) {
	m.entry = logEntry{term: term, index: index, proposer: proposer}
}

// recordEntry advances header.LastEntry, and stores the end of the previous term at the first command of the next one.
func (tx *transaction) recordEntry() {
	if tx.version < version5 {
		return
	}
	if tx.LastEntry.Term != tx.entry.term {
		tx.endTerm()
		tx.LastEntry = logposition.Position{Term: tx.entry.term, TermID: tx.entry.proposer}
	}
	tx.LastEntry.Index = tx.entry.index
}

func (tx *transaction) endTerm() {
	if last := tx.LastEntry; last.TermID != 0 {
		tx.store.Put(newKey(termPrefix, last.Term, last.TermID), appendNumbers(nil, last.Index))
	}
	tx.LastEntry = logposition.Position{}
}

// GetLastEntry returns the position, without a generation, of the last applied command. It is zero if the generation has none.
func (m *Machine) GetLastEntry() logposition.Position { return m.LastEntry }

// HasEntry reports whether position is zero, or is an entry that this catalog has applied.
func (m *Machine) HasEntry(store kv.Reader, position logposition.Position) bool {
	if position.TermID == 0 {
		return true
	}
	if position.Term == m.LastEntry.Term && position.TermID == m.LastEntry.TermID {
		return position.Index <= m.LastEntry.Index
	}
	lastIndex := store.Get(newKey(termPrefix, position.Term, position.TermID))
	return lastIndex != nil && position.Index <= binary.BigEndian.Uint64(lastIndex)
}
