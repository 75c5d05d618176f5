package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A manifest is manifestMagic, the format version (1 byte), a Manifest as CBOR, and the SHA-256 of all that.
const (
	manifestMagic = "SSBACKUP"
	// Version 2 adds slim segments and their dictionaries, so it includes version 1.
	formatVersion     = 2
	manifestDirectory = "manifests"
	catalogStem       = "catalog/chunk"
	// maxManifestBytes allows for three million extents.
	maxManifestBytes = 256 << 20
)

// Manifest describes one complete backup.
type Manifest struct {
	// ClusterID is the cluster within which an extent's ID determines its batches.
	ClusterID catalog.ClusterID `cbor:"1,keyasint"`
	Snapshot  catalog.Snapshot  `cbor:"2,keyasint"`
	// CatalogChunks is in the order of the keys.
	CatalogChunks []Object `cbor:"3,keyasint"`
	Extents       []Extent `cbor:"4,keyasint"`
}

// Extent is the committed batches of one extent in a backup.
type Extent struct {
	_       struct{} `cbor:",toarray"`
	Batches Batches
	Index   Object
	// FileBytes is the size of the files that Index lists.
	FileBytes int64
}

// Batches is a snapshot.BatchRange without its token. That is in the backup's catalog, and a restore replaces it.
type Batches struct {
	Extent snapshot.ExtentID
	snapshot.Span
}

// WithToken returns the batches of the extent that has token.
func (b Batches) WithToken(token snapshot.Token) snapshot.BatchRange {
	return snapshot.BatchRange{Extent: b.Extent, Token: token, Span: b.Span}
}

// CountBytes returns the size of the objects that m refers to.
func (m *Manifest) CountBytes() (byteCount int64) {
	for _, chunk := range m.CatalogChunks {
		byteCount += chunk.Size
	}
	for _, extent := range m.Extents {
		byteCount += extent.Index.Size + extent.FileBytes
	}
	return byteCount
}

// PutManifest completes a backup. Every object that manifest refers to must be durable.
func (a *Archive) PutManifest(ctx context.Context, manifest *Manifest) error {
	name, err := a.chooseManifestName(ctx, manifest.Snapshot)
	if err != nil {
		return err
	}
	encoded := slices.Concat([]byte(manifestMagic), []byte{formatVersion}, wire.Marshal(manifest))
	digest := sha256.Sum256(encoded)
	encoded = append(encoded, digest[:]...)
	if err := a.objects.Put(ctx, name, io.NewSectionReader(bytes.NewReader(encoded), 0, int64(len(encoded)))); err != nil {
		return a.wrapError(name, err)
	}
	_, err = a.readManifest(ctx, name)
	return err
}

// FindManifest returns the backup of the given snapshot, or the latest one if id is 0.
func (a *Archive) FindManifest(ctx context.Context, id snapshot.ID) (*Manifest, error) {
	entries, err := a.listManifests(ctx)
	if err != nil {
		return nil, err
	}
	if id == 0 && len(entries) > 0 {
		return a.findLatestManifest(ctx, entries, false)
	}
	for _, entry := range entries {
		if entry.snapshot == id {
			return a.readManifest(ctx, entry.name)
		}
	}
	if id != 0 {
		return nil, errcode.New(errcode.NotFound, "%s/%s has no backup of snapshot %d", a.location, manifestDirectory, id)
	}
	return nil, errcode.New(errcode.NotFound, "%s/%s has no complete backup", a.location, manifestDirectory)
}

func (a *Archive) readManifest(ctx context.Context, name string) (*Manifest, error) {
	const headerBytes = len(manifestMagic) + 1
	size, err := a.objects.GetSize(ctx, name)
	if err != nil {
		return nil, a.wrapError(name, err)
	}
	if size < int64(headerBytes+sha256.Size) || size > maxManifestBytes {
		return nil, a.newDamageError(name, fmt.Sprintf("it has %d bytes", size))
	}
	encoded, err := a.readRange(ctx, name, 0, size)
	if err != nil {
		return nil, err
	}
	encoded, digest := encoded[:size-sha256.Size], encoded[size-sha256.Size:]
	if sha256.Sum256(encoded) != [sha256.Size]byte(digest) || !bytes.HasPrefix(encoded, []byte(manifestMagic)) {
		return nil, a.newDamageError(name, "it fails its checksum")
	}
	if version := encoded[len(manifestMagic)]; version == 0 || version > formatVersion {
		return nil, errcode.New(errcode.Unsupported, "backup %s/%s has format version %d; this release reads versions 1 to %d", a.location, name, version, formatVersion)
	}
	manifest := new(Manifest)
	if err := wire.Unmarshal(encoded[headerBytes:], manifest); err != nil {
		return nil, a.newDamageError(name, err.Error())
	}
	return manifest, nil
}

// PutCatalogChunk stores consecutive records of the catalog, and returns the bytes that it wrote.
func (a *Archive) PutCatalogChunk(ctx context.Context, pairs []kv.Pair) (chunk Object, writtenBytes int64, err error) {
	return a.putMessage(ctx, catalogStem, pairs)
}

// ReadCatalogChunk is the inverse of PutCatalogChunk.
func (a *Archive) ReadCatalogChunk(ctx context.Context, chunk Object) (pairs []kv.Pair, err error) {
	err = a.readMessage(ctx, catalogStem, chunk, &pairs)
	return pairs, err
}

// checkHeaderChunk returns errcode.DiskUnavailable if this node does not see chunk, which is a BackupRequest.HeaderChunk.
func (a *Archive) checkHeaderChunk(ctx context.Context, chunk Object) error {
	err := a.checkSize(ctx, catalogStem, chunk)
	if IsObjectLost(err) {
		// With this code, the coordinator tries the extent's other copy.
		return errcode.New(errcode.DiskUnavailable, "the worker does not see what the coordinator wrote, so the nodes do not share the location: %w", err)
	}
	return err
}

// CheckIndex fails unless this node sees the index that a worker has written.
func (a *Archive) CheckIndex(ctx context.Context, extent *Extent) error {
	return a.checkSize(ctx, formatIndexStem(extent.Batches.Extent), extent.Index)
}
