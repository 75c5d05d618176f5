// Package loadtag derives tags for the loads of release 0.1.0, whose loader stored none.
// The catalog adds them to such loads, and the loader searches for them.
package loadtag

import "strings"

const (
	// A digest of that release is digestPrefix, the rest of a hash of the stored content, and then the checkpoints of a text file.
	digestPrefix       = "01"
	digestHeaderLength = 32
	// checkpointLength characters lie within the first checkpoint, which covers the first record and is never removed.
	checkpointLength = 9
)

// ListTags returns the tags of a load, or nil if digest is not a loader's.
func ListTags(name, digest string) []string {
	if !strings.HasPrefix(digest, digestPrefix) || len(digest) < digestHeaderLength {
		return nil
	}
	return []string{FormatNameTag(name), FormatContentTag(digest)}
}

// FormatNameTag returns the tag of the loads with the given name, which is their source and path.
func FormatNameTag(name string) string { return "name:" + name }

// FormatContentTag returns a tag that is equal for the digests of all prefixes of a file that include its first record, from any source.
func FormatContentTag(digest string) string {
	if len(digest) >= digestHeaderLength+checkpointLength {
		digest = digest[digestHeaderLength : digestHeaderLength+checkpointLength]
	}
	return "content:" + digest
}
