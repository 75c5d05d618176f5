package loadtag

import "strings"

const (
	// ReplacedOriginalTag marks a copy that no loader has compared since its original was replaced.
	ReplacedOriginalTag = "original-replaced"
	copyTagPrefix       = "copy-of:"
)

// FormatCopyTag returns the tag of the load without records that stands for an object
// with the content of the load originalID, or of a load that originalID has replaced.
func FormatCopyTag(originalID string) string { return copyTagPrefix + originalID }

// FindOriginalID returns the argument of FormatCopyTag for one of tags, or "" if tags has no such tag.
func FindOriginalID(tags []string) string {
	for _, tag := range tags {
		if originalID, isCopyTag := strings.CutPrefix(tag, copyTagPrefix); isCopyTag {
			return originalID
		}
	}
	return ""
}
