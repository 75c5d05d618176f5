package loader

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// The ID of an object's load is s3-BUCKET-KEY-ETAG-NUMBER, with hashes for the three names. The last also covers the field options.
// It has neither the prefix nor the source of the command, so two prefixes that overlap load an object once.
// Its Options hold the ObjectVersion.

const (
	bucketIDLength  = 6
	versionIDLength = 12
	// keyIDLength is the length of the result of FormatKeyID.
	keyIDLength = len("s3---") + bucketIDLength + 2*hashBytes
	// refusedTagPrefix begins the tag with a hash of the ETag of the version that has overwritten the one of the load.
	refusedTagPrefix    = "refused:"
	objectVersionFormat = "%q %q %d"
)

// ObjectVersion is one version of an object.
type ObjectVersion struct {
	// ID is empty without versioning, and in a listing.
	ETag, ID string
	// ModifiedTime is in Unix seconds. It is no part of the identity, but shows a new ID in a listing.
	ModifiedTime int64
}

func (v ObjectVersion) encode() string {
	return fmt.Sprintf(objectVersionFormat, v.ETag, v.ID, v.ModifiedTime)
}

// DecodeObjectVersion returns the version in the options of a load, or the zero value for a cleared load.
func DecodeObjectVersion(options string) (decoded ObjectVersion) {
	if _, err := fmt.Sscanf(options, objectVersionFormat, &decoded.ETag, &decoded.ID, &decoded.ModifiedTime); err != nil {
		return ObjectVersion{}
	}
	return decoded
}

func (v ObjectVersion) isVersionOf(load client.Load) bool {
	stored := DecodeObjectVersion(load.Options)
	return load.Options != "" && v.ETag == stored.ETag && (v.ID == stored.ID || v.ID == "" || stored.ID == "")
}

func (v ObjectVersion) formatRefusedTag() string {
	return refusedTagPrefix + computeHash([]byte(v.ETag))
}

func isRefusedTag(tag string) bool { return strings.HasPrefix(tag, refusedTagPrefix) }

// isAcceptedBy reports whether loads --accept has kept load in place of v.
func (v ObjectVersion) isAcceptedBy(load client.Load) bool {
	return load.State == client.LoadComplete && slices.Contains(load.Tags, v.formatRefusedTag())
}

// formatReplacedTag returns the tag of the load that replaces loadID. The catalog lists a replaced load as retracted too.
func formatReplacedTag(loadID string) string { return "replaced:" + computeHash([]byte(loadID)) }

// isRetractedIn reports whether an operator has retracted the load of v, or one that was accepted in place of v.
// retracted must have all retracted loads of the key, which must have no visible load.
func (v ObjectVersion) isRetractedIn(retracted []client.Load) bool {
	return slices.ContainsFunc(retracted, func(load client.Load) bool {
		return isVisibleLoad(load) && (v.isVersionOf(load) || v.isAcceptedBy(load)) && !hasReplacementOf(retracted, load)
	})
}

// hasReplacementOf reports whether one of loads has completed a swap with replaced.
func hasReplacementOf(loads []client.Load, replaced client.Load) bool {
	tag := formatReplacedTag(replaced.ID)
	return slices.ContainsFunc(loads, func(load client.Load) bool { return isVisibleLoad(load) && slices.Contains(load.Tags, tag) })
}

// isVisibleLoad holds for at most one load of a key: the first commit of any other requires that there is none, or replaces it.
func isVisibleLoad(load client.Load) bool { return load.Offset > 0 && load.Replaces == "" }

// FormatBucketID returns the prefix of the IDs of all loads of a bucket, which is also the name of their feed.
func FormatBucketID(bucket string) string {
	return "s3-" + computeHash([]byte(bucket))[:bucketIDLength] + "-"
}

// FormatKeyID returns the prefix of the IDs of all loads of one key.
func FormatKeyID(bucket, key string) string {
	return FormatBucketID(bucket) + computeHash([]byte(bucket+"/"+key)) + "-"
}

// GetKeyID returns the result of FormatKeyID for the object of a load.
func GetKeyID(loadID string) string { return loadID[:min(len(loadID), keyIDLength)] }
