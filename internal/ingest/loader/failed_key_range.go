package loader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/client"
)

// A prefix can have far more objects than the mark holds, so those that fail while their table is missing are one deferred
// failure, with their least and their greatest key. A listing that has both keys also has each key between them.

const (
	minKeyTagPrefix = "min-key:"
	maxKeyTagPrefix = "max-key:"
)

// keyRange includes both of its keys. The zero value is empty.
type keyRange struct{ bucket, minKey, maxKey string }

func formatKeyRangeTag(bucket string) string { return "no-table-" + FormatBucketID(bucket) }

func (r keyRange) listTags() []string {
	return []string{formatKeyRangeTag(r.bucket), minKeyTagPrefix + FormatKeyID(r.bucket, r.minKey), maxKeyTagPrefix + FormatKeyID(r.bucket, r.maxKey)}
}

// unlistedObjects are the objects of one bucket whose failures a Loader could not list.
type unlistedObjects struct {
	mutex sync.Mutex
	// deferred is the part of failed that has been stored.
	failed, deferred keyRange
}

// addUnlistedObject makes requests only for the first object. DeferObjectFailures records the others.
func (l *Loader) addUnlistedObject(ctx context.Context, object Object) error {
	l.unlisted.mutex.Lock()
	failed := &l.unlisted.failed
	*failed = keyRange{bucket: object.Bucket, minKey: min(cmp.Or(failed.minKey, object.Key), object.Key), maxKey: max(failed.maxKey, object.Key)}
	isFirst := l.unlisted.deferred == keyRange{}
	l.unlisted.mutex.Unlock()
	if !isFirst {
		return nil
	}
	return l.DeferObjectFailures(ctx)
}

// DeferObjectFailures follows a listing. It records the range of all keys for which LoadObject has failed while the table was missing.
func (l *Loader) DeferObjectFailures(ctx context.Context) error {
	l.unlisted.mutex.Lock()
	defer l.unlisted.mutex.Unlock()
	keys, previous := l.unlisted.failed, l.unlisted.deferred
	if keys == previous {
		return nil
	}
	failed := gap{fingerprint: l.computeFingerprint([]byte(formatKeyRangeTag(keys.bucket))), path: "s3://" + keys.bucket + "/" + keys.minKey, tags: keys.listTags()}
	failed.feed = FormatBucketID(keys.bucket)
	if keys.maxKey != keys.minKey {
		failed.path += " to " + keys.maxKey
	}
	if err := l.deferOrListFailure(ctx, failed, func(load client.Load) bool { return slices.Equal(load.Tags, previous.listTags()) }); err != nil {
		return err
	}
	l.unlisted.deferred = keys
	return nil
}

// FailedKeyRanges compares the listed ranges of a bucket with the listings of one prefix. A nil pointer has none.
type FailedKeyRanges struct {
	loader *Loader
	loads  []client.Load
	// isAbsentByTag has the tags of the keys that the listing has not had yet.
	isAbsentByTag map[string]bool
}

// FindFailedKeyRanges returns the ranges of bucket, after it has listed the deferred ones. The table must exist.
func (l *Loader) FindFailedKeyRanges(ctx context.Context, bucket string) (*FailedKeyRanges, error) {
	if err := l.listDeferredFailures(ctx); err != nil {
		return nil, fmt.Errorf("list the inputs that failed before table %q existed: %w", l.config.Table, err)
	}
	loads, err := l.config.Cluster.FindLoads(ctx, l.config.Table, []string{formatKeyRangeTag(bucket)})
	if err != nil {
		return nil, err
	}
	ranges := &FailedKeyRanges{loader: l, loads: loads, isAbsentByTag: map[string]bool{}}
	for _, load := range loads {
		ranges.isAbsentByTag[findTag(load.Tags, minKeyTagPrefix)] = true
		ranges.isAbsentByTag[findTag(load.Tags, maxKeyTagPrefix)] = true
	}
	return ranges, nil
}

// AddListedKey takes the result of FormatKeyID for an object of the listing.
func (r *FailedKeyRanges) AddListedKey(keyID string) {
	if r != nil && len(r.isAbsentByTag) > 0 {
		delete(r.isAbsentByTag, minKeyTagPrefix+keyID)
		delete(r.isAbsentByTag, maxKeyTagPrefix+keyID)
	}
}

// ClearCoveredRanges follows a full listing, once each of its objects is stored or is listed with its own failure.
func (r *FailedKeyRanges) ClearCoveredRanges(ctx context.Context) error {
	for ; r != nil && len(r.loads) > 0; r.loads = r.loads[1:] {
		if slices.ContainsFunc(r.loads[0].Tags, func(tag string) bool { return r.isAbsentByTag[tag] }) {
			continue
		}
		if err := r.loader.clearLoad(ctx, r.loads[0]); err != nil {
			return err
		}
	}
	return nil
}
