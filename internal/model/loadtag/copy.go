package loadtag

// ReplacedOriginalTag takes the place of the result of FormatCopyTag once that load has been replaced.
const ReplacedOriginalTag = "original-replaced"

// FormatCopyTag returns the tag of the load without records that stands for an object with the content of the load originalID.
func FormatCopyTag(originalID string) string { return "copy-of:" + originalID }
