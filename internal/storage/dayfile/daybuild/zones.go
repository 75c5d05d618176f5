package daybuild

import (
	"bytes"

	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	maxZoneDepth = 8
	maxZoneCount = 1 << 16
)

// zoneCollector divides ascending texts into zones: maximal runs that agree up to their depth-th slash, or up to their last one if
// they have fewer. A pattern for a directory then selects whole zones, so projections by zone answer it without the cells of keys.
type zoneCollector struct {
	// starts[depth-1] holds the first code of each zone. It has only the depths with at most maxZoneCount zones.
	starts [][]uint32
	// directory is the previous text, up to its len(starts)-th slash.
	directory []byte
	keyCount  uint32
}

func newZoneCollector(keyType value.Type) *zoneCollector {
	if keyType != value.Text {
		return &zoneCollector{}
	}
	return &zoneCollector{starts: make([][]uint32, maxZoneDepth)}
}

func (c *zoneCollector) addKey(key []byte) {
	end, firstChanged := 0, len(c.starts)
	for depth := range c.starts {
		length := bytes.IndexByte(key[end:], '/') + 1
		if firstChanged == len(c.starts) && (!bytes.HasPrefix(c.directory[end:], key[end:end+length]) || length == 0 && end < len(c.directory) || c.keyCount == 0) {
			firstChanged = depth
		}
		end += length
	}
	for depth := firstChanged; depth < len(c.starts); depth++ {
		if c.starts[depth] = append(c.starts[depth], c.keyCount); len(c.starts[depth]) > maxZoneCount {
			clear(c.starts[depth:])
			c.starts = c.starts[:depth]
		}
	}
	c.directory = append(c.directory[:0], key[:end]...)
	c.keyCount++
}

// chooseStarts returns the deepest division into at most maxCount zones, or nil if it has only one.
func (c *zoneCollector) chooseStarts(maxCount int) (chosen []uint32) {
	for _, starts := range c.starts {
		if 1 < len(starts) && len(starts) <= maxCount {
			chosen = starts
		}
	}
	return chosen
}
