package loadtag

import (
	"slices"
	"strings"
)

// EndTagPrefix begins the end tags, which describe the last records of a load and so change with each commit.
const EndTagPrefix = "T"

// IsEndTag reports whether tag begins with EndTagPrefix.
func IsEndTag(tag string) bool { return strings.HasPrefix(tag, EndTagPrefix) }

// UpdateEndTags returns a copy of tags with only the first keptCount of its end tags, followed by addedTags.
func UpdateEndTags(tags []string, keptCount int, addedTags []string) []string {
	endTagCount := 0
	return append(slices.DeleteFunc(slices.Clone(tags), func(tag string) bool {
		if !IsEndTag(tag) {
			return false
		}
		endTagCount++
		return endTagCount > keptCount
	}), addedTags...)
}
