package logposition

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObservationIsLostOnlyInAMajorityOfOutdatedLogs(t *testing.T) {
	observation := Observation{Position: Position{Term: 2, Index: 10}, Addresses: []string{"a", "b", "c"}}
	empty, outdated, current := Position{}, Position{Term: 2, Index: 9}, observation.Position
	for name, test := range map[string]struct {
		logEnds  []Position
		expected bool
	}{
		"no move":                         {},
		"copies of all":                   {[]Position{outdated, outdated, outdated}, true},
		"copies of a majority":            {[]Position{outdated, empty, outdated}, true},
		"one current directory":           {[]Position{outdated, outdated, current}, false},
		"one member has remained":         {[]Position{outdated, outdated}, false},
		"successive replacements":         {[]Position{empty, empty, empty}, false},
		"a lagging member, then replaced": {[]Position{outdated, empty, empty}, false},
	} {
		var departures []Departure
		for index, logEnd := range test.logEnds {
			departures = append(departures, Departure{Address: observation.Addresses[index], LogEnd: logEnd})
		}
		require.Equal(t, test.expected, observation.IsLostIn(Observation{AddressEpoch: 1}, departures), name)
		require.False(t, observation.IsLostIn(Observation{}, departures), "%s, before the observation", name)
		require.False(t, observation.IsLostIn(Observation{AddressEpoch: 1, Addresses: []string{"a"}}, departures), "%s, and a return", name)
	}
}
