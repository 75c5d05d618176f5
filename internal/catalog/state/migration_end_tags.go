package state

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/catalog"
)

// applyEndTagUpdate replays a commit of release 0.3.0. Its end tags began with "T", and were a sample of the load's last records.
func applyEndTagUpdate(tags []string, update *catalog.EndTagUpdate) []string {
	endTagCount := 0
	return append(slices.DeleteFunc(slices.Clone(tags), func(tag string) bool {
		if !strings.HasPrefix(tag, "T") {
			return false
		}
		endTagCount++
		return endTagCount > update.KeptCount
	}), update.AddedTags...)
}
