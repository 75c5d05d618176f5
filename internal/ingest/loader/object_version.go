package loader

import (
	"context"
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

// decodeObjectVersion returns the zero value for a cleared load.
func decodeObjectVersion(load client.Load) (decoded ObjectVersion) {
	if _, err := fmt.Sscanf(load.Options, objectVersionFormat, &decoded.ETag, &decoded.ID, &decoded.ModifiedTime); err != nil {
		return ObjectVersion{}
	}
	return decoded
}

func (v ObjectVersion) isVersionOf(load client.Load) bool {
	stored := decodeObjectVersion(load)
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
	retracted = slices.DeleteFunc(slices.Clone(retracted), func(load client.Load) bool { return !isVisibleLoad(load) })
	return slices.ContainsFunc(retracted, func(load client.Load) bool {
		tag := formatReplacedTag(load.ID)
		return (v.isVersionOf(load) || v.isAcceptedBy(load)) &&
			!slices.ContainsFunc(retracted, func(other client.Load) bool { return slices.Contains(other.Tags, tag) })
	})
}

// formatVersionSwapTag returns the tag of each replacement in bucket whose object has a version ID.
func formatVersionSwapTag(bucket string) string { return FormatBucketID(bucket) + "swap" }

// FindSwappedVersions returns, by the result of FormatKeyID, each stored version of bucket that has a version ID and has
// replaced another. It omits a load that has refused a later version, because the bucket is expected to differ from it.
func FindSwappedVersions(ctx context.Context, cluster *client.Client, table, bucket string) (map[string]ObjectVersion, error) {
	loads, err := cluster.FindLoads(ctx, table, []string{formatVersionSwapTag(bucket)})
	if err != nil && !isNotFound(err) {
		return nil, err
	}
	versionByKeyID := map[string]ObjectVersion{}
	for _, load := range loads {
		if isVisibleLoad(load) && !slices.ContainsFunc(load.Tags, isRefusedTag) {
			versionByKeyID[GetKeyID(load)] = decodeObjectVersion(load)
		}
	}
	return versionByKeyID, nil
}

// isVisibleLoad holds for at most one load of a key: the first commit of any other requires that there is none, or replaces it.
func isVisibleLoad(load client.Load) bool { return load.Offset > 0 && load.Replaces == "" }

// FormatBucketID returns the prefix of the IDs of all loads of a bucket.
func FormatBucketID(bucket string) string {
	return "s3-" + computeHash([]byte(bucket))[:bucketIDLength] + "-"
}

// FormatKeyID returns the prefix of the IDs of all loads of one key.
func FormatKeyID(bucket, key string) string {
	return FormatBucketID(bucket) + computeHash([]byte(bucket+"/"+key)) + "-"
}

// GetKeyID returns the result of FormatKeyID for the object of load.
func GetKeyID(load client.Load) string { return load.ID[:min(len(load.ID), keyIDLength)] }

// FindCompleteVersion returns the version for which LoadObject has nothing to do, given all loads of one key.
func FindCompleteVersion(loads []client.Load) (_ ObjectVersion, isFound bool) {
	loads = slices.DeleteFunc(slices.Clone(loads), IsCleared)
	if len(loads) == 0 || slices.ContainsFunc(loads, func(load client.Load) bool { return load.State != client.LoadComplete }) {
		return ObjectVersion{}, false
	}
	return decodeObjectVersion(loads[max(0, slices.IndexFunc(loads, isVisibleLoad))]), true
}
