package bucket

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/storage/objectstore"
)

// isHiddenKey reports whether a path segment of key that begins after keyPrefix begins with ".", or with "_" unless it names a partition.
// Hadoop and Spark give such names to uncommitted output, markers and checksums.
func isHiddenKey(key, keyPrefix string) bool {
	segments := strings.Split(strings.TrimPrefix(key, keyPrefix), "/")
	if keyPrefix != "" && !strings.HasSuffix(keyPrefix, "/") {
		segments = segments[1:]
	}
	return slices.ContainsFunc(segments, func(segment string) bool {
		return strings.HasPrefix(segment, ".") || (strings.HasPrefix(segment, "_") && !strings.Contains(segment, "="))
	})
}

// hiddenObjects summarizes the skipped objects of one full listing that are not empty.
type hiddenObjects struct {
	count    int
	firstKey string
}

func (h *hiddenObjects) addObject(object objectstore.ObjectInfo) {
	if object.Size == 0 {
		return
	}
	if h.count == 0 {
		h.firstKey = object.Key
	}
	h.count++
}

func (h *hiddenObjects) formatNotice() string {
	return fmt.Sprintf("skipped %d objects, such as %s, because a path segment below the prefix begins with \"_\" or \".\"; "+
		"to load them, include that segment in the prefix", h.count, h.firstKey)
}
