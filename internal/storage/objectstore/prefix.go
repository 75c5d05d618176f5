package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// Prefix reads the objects of an S3 bucket whose keys begin with one string. Unlike a Store, it takes
// keys literally, because other programs have chosen them. It is safe for concurrent use.
type Prefix struct {
	client            *minio.Client
	bucket, keyPrefix string
	// PageSize, unless 0, replaces the store's number of entries for each request of a listing.
	PageSize int
	server   *serverRecorder
}

// ObjectInfo describes the current version of an object.
type ObjectInfo struct {
	Key, ETag string
	// VersionID is empty in a listing, and for an object that was written without versioning.
	VersionID    string
	Size         int64
	ModifiedTime time.Time
}

// OpenPrefix returns the Prefix at s3://BUCKET/PREFIX. It performs no I/O, and has the timeout of Open.
func OpenPrefix(location string) (*Prefix, error) {
	bucket, keyPrefix, _ := strings.Cut(strings.TrimPrefix(location, S3Scheme), "/")
	server := new(serverRecorder)
	client, err := newS3Client(bucket, keyPrefix, server)
	return &Prefix{client: client, bucket: bucket, keyPrefix: keyPrefix, server: server}, err
}

// GetBucket returns the name of the bucket.
func (p *Prefix) GetBucket() string { return p.bucket }

// GetKeyPrefix returns the string with which every key begins.
func (p *Prefix) GetKeyPrefix() string { return p.keyPrefix }

// ListObjects yields the objects with a key above afterKey, with one request for each 1,000. It ends after an error.
func (p *Prefix) ListObjects(ctx context.Context, afterKey string) iter.Seq2[ObjectInfo, error] {
	return func(yield func(ObjectInfo, error) bool) {
		next, stop := iter.Pull2(p.listEntries(ctx, afterKey, false))
		defer stop()
		object, err, hasEntry := next() // Its response names the server.
		if err == nil && afterKey == "" {
			needsVersions, err := p.mayOmitObjects(ctx)
			if err != nil {
				yield(ObjectInfo{}, err)
				return
			}
			if needsVersions {
				p.listEntries(ctx, afterKey, true)(yield)
				return
			}
		}
		for hasEntry && yield(object, err) {
			object, err, hasEntry = next()
		}
	}
}

// mayOmitObjects reports whether only a listing of the versions has all objects. SeaweedFS 4.18 omits
// the rest of a directory after a page of its delete markers, and says that the listing is complete.
func (p *Prefix) mayOmitObjects(ctx context.Context) (bool, error) {
	if !p.server.isSeaweedFS.Load() {
		return false, nil
	}
	timer := startIdleTimer(ctx)
	defer timer.close()
	versioning, err := p.client.GetBucketVersioning(timer.ctx, p.bucket)
	if err != nil {
		return false, fmt.Errorf("get the bucket's versioning: %w", cmp.Or(context.Cause(timer.ctx), err))
	}
	return versioning.Status != "", nil
}

// listEntries yields the current objects of one listing of the objects, or of their versions.
func (p *Prefix) listEntries(ctx context.Context, afterKey string, listsVersions bool) iter.Seq2[ObjectInfo, error] {
	return func(yield func(ObjectInfo, error) bool) {
		timer := startIdleTimer(ctx)
		defer timer.close()
		options := minio.ListObjectsOptions{
			Prefix: p.keyPrefix, StartAfter: afterKey, Recursive: true, WithVersions: listsVersions, MaxKeys: p.PageSize, FetchOwner: new(false),
		}
		for object := range p.client.ListObjectsIter(timer.ctx, p.bucket, options) {
			timer.timer.Stop() // The caller may take any time.
			if object.Err != nil {
				yield(ObjectInfo{}, cmp.Or(context.Cause(timer.ctx), object.Err))
				return
			}
			isCurrent := !listsVersions || (object.IsLatest && !object.IsDeleteMarker)
			object.VersionID = ""
			if isCurrent && !yield(convertObjectInfo(object), nil) {
				return
			}
			timer.timer.Reset(idleTimeout)
		}
		// The library ends a canceled listing without an error.
		if err := context.Cause(timer.ctx); err != nil {
			yield(ObjectInfo{}, err)
		}
	}
}

// OpenObject returns the content of the current version of key, with the description of that same version.
func (p *Prefix) OpenObject(ctx context.Context, key string) (io.ReadCloser, ObjectInfo, error) {
	var object minio.ObjectInfo
	content, err := openWithTimeout(ctx, maxReadBytes, func(ctx context.Context) (body io.ReadCloser, err error) {
		body, object, _, err = minio.Core{Client: p.client}.GetObject(ctx, p.bucket, key, minio.GetObjectOptions{})
		return body, convertS3Error(err)
	})
	if err != nil {
		return nil, ObjectInfo{}, err
	}
	return content, convertObjectInfo(object), nil
}

// convertObjectInfo truncates the time to seconds, because a listing has milliseconds that the header of an object lacks.
func convertObjectInfo(object minio.ObjectInfo) ObjectInfo {
	info := ObjectInfo{Key: object.Key, ETag: object.ETag, Size: object.Size, ModifiedTime: object.LastModified.Truncate(time.Second)}
	if object.VersionID != "null" {
		info.VersionID = object.VersionID
	}
	return info
}
