package dayfile

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// headerTag is the section of a part that describes it: a version byte and CBOR. No segment or projection has this tag.
const headerTag pagefile.Tag = 0xfffe << 48

// ErrOtherVersion reports a part that this release cannot read, and builds again.
var ErrOtherVersion = errors.New("the part of the day file has another format version")

// WriteHeader adds the description of a part. That of ManifestPart is the Manifest.
func WriteHeader(output *pagefile.Writer, header any) {
	output.WriteSection(headerTag, append([]byte{Version}, wire.Marshal(header)...))
}

// ReadHeader decodes the argument of WriteHeader.
func ReadHeader(part *pagefile.Reader, access *pagecache.Access, header any) error {
	data, err := part.FindSection(headerTag).ReadAll(access)
	if err != nil {
		return err
	}
	if len(data) == 0 || data[0] != Version {
		return fmt.Errorf("%w, expected version %d", ErrOtherVersion, Version)
	}
	return wire.Unmarshal(data[1:], header)
}

// File is one reader's view of a day file. It is safe for concurrent use, and its Manifest is read-only.
type File struct {
	*Manifest
	parts  *partSet
	access *pagecache.Access
}

// partSet is what all views of a file share.
type partSet struct {
	openPart     func(index int) (*pagefile.Reader, error)
	readers      [MaxPartCount]atomic.Pointer[pagefile.Reader]
	dictionaries [MaxPartCount]atomic.Pointer[segment.DictionaryFile]
	zoneStarts   pagecache.Slot[[]uint32]
}

// Open reads the manifest, and returns nil if ManifestPart is missing. openPart returns nil for a missing
// part. It is called for any other part at its first use, possibly on several goroutines at once.
func Open(openPart func(index int) (*pagefile.Reader, error), access *pagecache.Access) (*File, error) {
	part, err := openPart(ManifestPart)
	if part == nil || err != nil {
		return nil, err
	}
	manifest := new(Manifest)
	if err := ReadHeader(part, access, manifest); err != nil {
		return nil, err
	}
	return &File{Manifest: manifest, parts: &partSet{openPart: openPart}, access: access}, nil
}

// WithAccess returns a view whose page reads belong to access.
func (f *File) WithAccess(access *pagecache.Access) *File {
	return &File{Manifest: f.Manifest, parts: f.parts, access: access}
}

// GetAccess returns the access of this view.
func (f *File) GetAccess() *pagecache.Access { return f.access }

// openPart refuses a part of another build, whose codes or tiers may differ.
func (f *File) openPart(index int) *pagefile.Reader {
	if part := f.parts.readers[index].Load(); part != nil {
		return part
	}
	part, err := f.parts.openPart(index)
	segment.RaiseReadError(err)
	if part == nil || !slices.Contains(f.Parts, PartReference{Index: index, ID: part.GetID()}) {
		segment.RaiseReadError(errcode.New(errcode.ShardUnavailable, "part %d of the day file is missing, or is not the one that its manifest lists", index))
	}
	f.parts.readers[index].CompareAndSwap(nil, part)
	return f.parts.readers[index].Load()
}

// OpenProjection returns a reader of one of f.Projections.
func (f *File) OpenProjection(listed *Projection) *projection.Reader {
	return projection.NewReader(f.openPart(listed.Part), f.access, listed.ID, len(listed.Columns))
}
