package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLatestDepartureFromAnAddressReplacesOneWithALongerLog(t *testing.T) {
	table := addressTable{Entries: []addressEntry{{Name: "c0", Epoch: 1, Address: "a"}}}
	newReport := func(address string, lastIndex uint64) report {
		return report{Name: "c0", Members: membership{{Name: "c0", Address: address}}, Last: position{Index: lastIndex}}
	}
	for _, move := range []report{newReport("b", 9), newReport("a", 12), newReport("c", 0)} {
		table.Entries[0] = table.Entries[0].merge(table.planMove(move, move.getOwnAddress()))
	}
	departure := table.Entries[0].Departures[0]
	require.Equal(t, "a", departure.Address)
	require.Zero(t, departure.LogEnd.Index)
}
