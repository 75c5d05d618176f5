// Package logposition has the positions in the consensus log that coordinators report to workers.
package logposition

import "cmp"

// Position identifies an entry of the coordinators' log.
type Position struct {
	_                       struct{} `cbor:",toarray"`
	Generation, Term, Index uint64
}

// Compare orders two positions of one history. A log has every committed entry that is not after its end.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Generation, other.Generation), cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Departure records that a coordinator has left Address. A copy of a coordinator leaves the address of its original.
type Departure struct {
	_       struct{} `cbor:",toarray"`
	Address string
	// LogEnd is the end of the log with which the coordinator has started at its next address.
	LogEnd Position
}
