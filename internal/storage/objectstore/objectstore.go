// Package objectstore reads and writes named objects in a directory or under a prefix of an S3 bucket.
package objectstore

import (
	"context"
	"io"
	"path"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// S3Scheme begins the location of a prefix of a bucket.
const S3Scheme = "s3://"

// Store holds objects with slash-separated names. It is safe for concurrent use.
// The error for a missing object matches fs.ErrNotExist.
type Store interface {
	// Put durably replaces an object. After a failure it has either its old or its new contents.
	Put(ctx context.Context, name string, contents *io.SectionReader) error
	// OpenRange reads size > 0 bytes from offset, or fewer if the object ends before.
	OpenRange(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error)
	// GetSize returns the size of an object.
	GetSize(ctx context.Context, name string) (int64, error)
	// List returns the sorted base names of the objects in directory, which need not exist.
	List(ctx context.Context, directory string) ([]string, error)
}

// Open returns the Store at location: an absolute path, or s3://BUCKET/PREFIX. It performs no I/O.
// A call of the Store fails once it has transferred no byte for idleTimeout.
func Open(location string) (Store, error) {
	if bucketAndPrefix, isS3 := strings.CutPrefix(location, S3Scheme); isS3 {
		bucket, err := openS3(bucketAndPrefix)
		return timeoutStore{bucket}, err
	}
	if !path.IsAbs(location) {
		// The message omits location, which may be a URL with credentials.
		return nil, errcode.New(errcode.InvalidInput, "the location is neither an absolute path nor an s3:// URL")
	}
	return timeoutStore{directoryStore{root: location}}, nil
}
