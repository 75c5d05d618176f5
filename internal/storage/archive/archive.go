// Package archive defines the format of backups, and the procedures with which a worker writes and reads its part of one.
//
//	manifests/<time>-<snapshot>          one backup: its catalog chunks and the index of each extent; written last
//	catalog/chunk.<SHA-256>              consecutive records of the catalog
//	extents/<extent>/index.<SHA-256>     the files that hold the batches of one extent
//	extents/<extent>/<file>.<SHA-256>    a segment or a log, as a worker stores it
//
// Every name apart from a manifest's ends in the digest of the contents. So backups share objects, and none can change another.
//
// A manifest is "SSBACKUP", a version byte, the lists of catalog chunks and extents as CBOR, and the SHA-256 of all that. A catalog chunk
// is compressed CBOR. The files of an extent include the dictionary of its slim segments.
package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/storage/objectstore"
)

// Object refers to immutable contents. Its name is a stem, which its referrer determines, and Digest.
type Object struct {
	_      struct{} `cbor:",toarray"`
	Digest [sha256.Size]byte
	Size   int64
}

func (o Object) formatName(stem string) string { return fmt.Sprintf("%s.%x", stem, o.Digest) }

// Archive is the backups at one location. It is safe for concurrent use.
//
// An object that is missing is errcode.NotFound, and one that is damaged errcode.Conflict. Any other failure of the location is errcode.DiskUnavailable.
type Archive struct {
	location string
	objects  objectstore.Store
}

// Open returns the Archive at a location of objectstore.Open.
func Open(location string) (*Archive, error) {
	objects, err := objectstore.Open(location)
	return &Archive{location: location, objects: objects}, err
}

// IsObjectLost reports whether err is that of a missing or damaged object.
func IsObjectLost(err error) bool {
	return errcode.Get(err) == errcode.NotFound || errcode.Get(err) == errcode.Conflict
}

func (a *Archive) wrapError(name string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return errcode.New(errcode.NotFound, "backup object %s/%s is missing", a.location, name)
	}
	return errcode.New(errcode.DiskUnavailable, "backup object %s/%s: %w", a.location, name, err)
}

func (a *Archive) newDamageError(name, cause string) error {
	return errcode.New(errcode.Conflict, "backup object %s/%s is damaged: %s", a.location, name, cause)
}

func measureObject(contents io.Reader) (object Object, err error) {
	hash := sha256.New()
	object.Size, err = io.Copy(hash, contents)
	hash.Sum(object.Digest[:0])
	return object, err
}

func (a *Archive) checkSize(ctx context.Context, stem string, object Object) error {
	name := object.formatName(stem)
	size, err := a.objects.GetSize(ctx, name)
	if err == nil && size != object.Size {
		return a.newDamageError(name, fmt.Sprintf("it has %d bytes, expected %d", size, object.Size))
	}
	return a.wrapError(name, err)
}

// copyObject writes the contents of object to output, and then fails unless they were intact.
func (a *Archive) copyObject(ctx context.Context, stem string, object Object, output io.Writer) error {
	if err := a.checkSize(ctx, stem, object); err != nil {
		return err
	}
	name := object.formatName(stem)
	contents, err := a.objects.OpenRange(ctx, name, 0, object.Size)
	if err != nil {
		return a.wrapError(name, err)
	}
	defer contents.Close()
	actual, err := measureObject(io.TeeReader(contents, output))
	if err == nil && actual != object {
		return a.newDamageError(name, "its SHA-256 differs from that in its name")
	}
	return a.wrapError(name, err)
}

// checkObject reads the contents only if isFull.
func (a *Archive) checkObject(ctx context.Context, stem string, object Object, isFull bool) error {
	if isFull {
		return a.copyObject(ctx, stem, object, io.Discard)
	}
	return a.checkSize(ctx, stem, object)
}

// putObject stores contents unless the location has them intact, and reads them back. It returns the bytes that it wrote.
func (a *Archive) putObject(ctx context.Context, stem string, contents io.ReaderAt, size int64) (object Object, writtenBytes int64, err error) {
	if object, err = measureObject(io.NewSectionReader(contents, 0, size)); err != nil {
		return object, 0, errcode.New(errcode.ShardUnavailable, "read the contents of %s: %w", stem, err)
	}
	if err := a.copyObject(ctx, stem, object, io.Discard); !IsObjectLost(err) {
		return object, 0, err
	}
	name := object.formatName(stem)
	if err = a.objects.Put(ctx, name, io.NewSectionReader(contents, 0, size)); err == nil {
		err = a.copyObject(ctx, stem, object, io.Discard)
	}
	if err != nil {
		return object, 0, errcode.New(errcode.DiskUnavailable, "write backup object %s/%s: %w", a.location, name, err)
	}
	return object, size, nil
}

func (a *Archive) putMessage(ctx context.Context, stem string, message any) (object Object, writtenBytes int64, err error) {
	encoded := wire.Compress(wire.Marshal(message))
	return a.putObject(ctx, stem, bytes.NewReader(encoded), int64(len(encoded)))
}

func (a *Archive) readMessage(ctx context.Context, stem string, object Object, message any) error {
	var compressed bytes.Buffer
	if err := a.copyObject(ctx, stem, object, &compressed); err != nil {
		return err
	}
	encoded, err := wire.Decompress(compressed.Bytes())
	if err == nil {
		err = wire.Unmarshal(encoded, message)
	}
	if err != nil {
		return a.newDamageError(object.formatName(stem), err.Error())
	}
	return nil
}

// readRange returns bytes that the caller must verify.
func (a *Archive) readRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	contents, err := a.objects.OpenRange(ctx, name, offset, size)
	if err != nil {
		return nil, a.wrapError(name, err)
	}
	defer contents.Close()
	data := make([]byte, size)
	_, err = io.ReadFull(contents, data)
	return data, a.wrapError(name, err)
}
