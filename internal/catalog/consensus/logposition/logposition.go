// Package logposition has the positions in the consensus log that coordinators report to workers.
package logposition

import (
	"cmp"
	"slices"
)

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
	// Epoch is that of the coordinator's next address. It orders its departures from one address.
	Epoch uint64
}

// Observation is a committed Position that a worker has seen, and the addresses that its coordinators had then.
type Observation struct {
	_         struct{} `cbor:",toarray"`
	Position  Position
	Addresses []string
	// AddressEpoch is that of Addresses.
	AddressEpoch uint64
}

// IsLostIn reports whether the current coordinators descend from copies that were made before Position was committed: all have
// since left Addresses, none with that entry, and a majority with a log. A member that starts on an empty directory
// copies the log of the others, so it proves nothing. Neither does one that has remained, because the others copy its log.
func (o Observation) IsLostIn(current Observation, departures []Departure) bool {
	// The departure from an address stays listed after a return to it.
	if current.AddressEpoch <= o.AddressEpoch {
		return false
	}
	outdatedCount := 0
	for _, address := range o.Addresses {
		index := slices.IndexFunc(departures, func(departure Departure) bool { return departure.Address == address })
		if index < 0 || slices.Contains(current.Addresses, address) || departures[index].LogEnd.Compare(o.Position) >= 0 {
			return false
		}
		if departures[index].LogEnd.Index > 0 {
			outdatedCount++
		}
	}
	return outdatedCount > len(o.Addresses)/2
}
