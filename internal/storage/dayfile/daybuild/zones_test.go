package daybuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

func TestZonesAreTheDeepestDirectoriesThatFit(t *testing.T) {
	zones := newZoneCollector(value.Text)
	for _, key := range []string{"/a/img/1", "/a/img/2", "/a/img/x/3", "/a/index", "/a/js/1", "/a/zoo", "/b", "/b/img/1", "/c"} {
		zones.addKey([]byte(key))
	}
	for maxCount, expected := range map[int][]uint32{3: nil, 4: {0, 6, 7, 8}, 7: {0, 3, 4, 5, 6, 7, 8}, 8: {0, 2, 3, 4, 5, 6, 7, 8}} {
		require.Equal(t, expected, zones.chooseStarts(maxCount), "at most %d zones", maxCount)
	}
}
