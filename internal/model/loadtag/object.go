package loadtag

import "strings"

// ObjectContentTagPrefix begins the tag by which a loader since release 0.5.0 finds the objects with equal content.
const ObjectContentTagPrefix = "object:"

// textHashLength is the number of hexadecimal digits of a SHA-256 that tags contain.
const textHashLength = 20

// IsObjectContentTag reports whether tag begins with ObjectContentTagPrefix.
func IsObjectContentTag(tag string) bool { return strings.HasPrefix(tag, ObjectContentTagPrefix) }

// GetTextHash returns the beginning of the SHA-256 of a load's stored content, or "" if digest is not a loader's.
func GetTextHash(digest string) string {
	if !strings.HasPrefix(digest, digestPrefix) || len(digest) < digestHeaderLength {
		return ""
	}
	return digest[len(digestPrefix):][:textHashLength]
}

// FormatObjectDigestTag returns the tag by which the catalog selects the completely loaded objects that lack a tag with ObjectContentTagPrefix.
func FormatObjectDigestTag(source, textHash string) string {
	return "digest:" + textHash + ":" + source
}
