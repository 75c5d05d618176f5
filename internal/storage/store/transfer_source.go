package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/transfer"
)

// The source of a repair only lists its files and reads their bytes. It needs at most the memory of one batch, no free
// space and no conversion, and it waits for no step of its own repair, so two damaged copies can serve each other.

// FileSummary describes a file of a copy.
type FileSummary struct {
	_ struct{} `cbor:",toarray"`
	// Range is what the file's name says.
	Range FileID
	Size  int64
	// Fingerprint tells the file from other builds of the same batches, so that a download never continues with another.
	Fingerprint uint64
}

func (f FileSummary) getID() FileID { return f.Range }

// FormatName returns the name of the file in a store.
func (f FileSummary) FormatName() string { return f.getID().formatName() }

// IsLog reports whether the file is a log.
func (f FileSummary) IsLog() bool { return f.getID().isLog() }

// FileListRequest asks for the files of an extent.
type FileListRequest struct {
	Identity snapshot.ExtentIdentity `cbor:"1,keyasint"`
	// Suspects are files that the caller has failed to read or to verify.
	Suspects []FileID `cbor:"2,keyasint,omitempty"`
	// IncludesDamaged asks for all files without a check, because the caller can use single pages.
	IncludesDamaged bool `cbor:"3,keyasint,omitempty"`
	// IncludesDayParts asks for the derived parts of the day file too.
	IncludesDayParts bool `cbor:"4,keyasint,omitempty"`
}

// ChunkRequest asks for Size bytes from Offset of a file.
type ChunkRequest struct {
	File   FileID `cbor:"1,keyasint"`
	Offset int64  `cbor:"2,keyasint"`
	Size   int    `cbor:"3,keyasint"`
	// Token is the token of the copy to which File belongs.
	Token snapshot.Token `cbor:"4,keyasint,omitempty"`
}

// Source is a copy from which Repair can take files. A Store is one.
type Source interface {
	ListFiles(context.Context, *FileListRequest) ([]FileSummary, error)
	ReadChunk(context.Context, *ChunkRequest) ([]byte, error)
}

// ListFiles returns the files of the store's copy, by ascending start. It first verifies those that are suspected, here or
// by the caller, and leaves out the damaged segments. A damaged log is listed, because its other records are still valid.
func (s *Store) ListFiles(ctx context.Context, request *FileListRequest) (files []FileSummary, err error) {
	r, err := s.findCopy(request.Identity)
	if err != nil {
		return nil, err
	}
	// A compaction or a repair can replace files while they are summarized, and the reply would then have neither the old nor the new ones.
	const maxAttemptCount = 4
	var summarized []FileID
	for range maxAttemptCount {
		ids := slices.DeleteFunc(r.listFiles(), func(id FileID) bool {
			return id.isDayPart() && (!request.IncludesDayParts || r.findSharedFile(id) == nil)
		})
		if slices.Equal(ids, summarized) {
			break
		}
		summarized, files = ids, r.summarizeFiles(ctx, slices.Clone(ids), request)
	}
	return files, ctx.Err()
}

func (r *replica) summarizeFiles(ctx context.Context, ids []FileID, request *FileListRequest) (files []FileSummary) {
	slices.SortFunc(ids, func(a, b FileID) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End)) })
	for _, id := range ids {
		summary, err := r.store.summarizeFile(id)
		if !request.IncludesDamaged && (err != nil || slices.Contains(request.Suspects, id) || r.isSuspect(id)) {
			err = cmp.Or(r.recheckFile(ctx, id), err)
		}
		if err == nil || (id.isLog() || request.IncludesDamaged) && summary.Size > 0 {
			files = append(files, summary)
		}
	}
	return files
}

func (s *Store) summarizeFile(id FileID) (FileSummary, error) {
	file, err := s.config.FS.Open(s.getPath(id))
	if err != nil {
		return FileSummary{}, err
	}
	defer file.Close()
	return summarizeOpened(id, file)
}

// summarizeOpened returns the size after a failed read too. The fingerprint covers the trailer, which has the ID of the build.
func summarizeOpened(id FileID, file vfs.Reader) (_ FileSummary, err error) {
	const fingerprintedBytes = 256
	end := make([]byte, min(file.GetSize(), fingerprintedBytes))
	if len(end) > 0 {
		_, err = file.ReadAt(end, file.GetSize()-int64(len(end)))
	}
	return FileSummary{Range: id, Size: file.GetSize(), Fingerprint: xxh3.HashSeed(end, uint64(file.GetSize()))}, err
}

// isSuspect reports whether a read of the page file has failed, or a damaged copy does not use it.
func (r *replica) isSuspect(id FileID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.findDurablePartLocked(id); p != nil {
		return p.isDamaged.Load()
	}
	if shared := findSharedFile(r.sharedFiles, id); shared != nil {
		return shared.isDamaged.Load()
	}
	return r.damaged && !id.isLog()
}

func (r *replica) findDurablePart(id FileID) *part {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.findDurablePartLocked(id)
}

func (r *replica) findDurablePartLocked(id FileID) *part {
	if found := findParts(r.parts, id.Span); len(found) == 1 && found[0].getID() == id && found[0].isDurable() {
		return found[0]
	}
	return nil
}

// recheckFile verifies a file from the disk. If the copy uses it and it is damaged, the copy gets a repair of its own.
func (r *replica) recheckFile(ctx context.Context, id FileID) error {
	pace := r.store.newRepairPace(ctx)
	if !slices.Contains(r.listUsedFiles(), id) {
		return r.scrubFile(ctx, id, pace)
	}
	return r.scrubUsedFile(ctx, id, pace)
}

// IsServingQueries reports whether a query has used the store so recently that more are likely, or a long one is still running.
func (s *Store) IsServingQueries() bool {
	if s.config.Resources.Cores.HasHeavyJob() { // It holds no core while it reads, so the time is kept.
		s.lastQueryTime.Store(time.Now().UnixNano())
	}
	return time.Since(time.Unix(0, s.lastQueryTime.Load())) < time.Second
}

// newRepairPace returns the pace of a verification, which leaves most of the disk to queries if there are any.
func (s *Store) newRepairPace(ctx context.Context) func(readBytes int) error {
	const yieldingBytesPerSecond = 256 << 20
	return func(readBytes int) error {
		if !s.IsServingQueries() {
			return ctx.Err()
		}
		return clock.Sleep(ctx, time.Duration(readBytes)*time.Second/yieldingBytesPerSecond)
	}
}

// ReadChunk returns bytes of a file unverified; the caller verifies the whole.
func (s *Store) ReadChunk(_ context.Context, request *ChunkRequest) ([]byte, error) {
	if request.Offset < 0 || request.Size <= 0 || request.Size > transfer.ChunkBytes {
		return nil, errcode.New(errcode.InvalidInput, "chunk request has offset %d and size %d; expected a size of 1 to %d",
			request.Offset, request.Size, transfer.ChunkBytes)
	}
	id, data := request.File, make([]byte, request.Size)
	identity := snapshot.ExtentIdentity{Extent: id.Extent, Token: request.Token}
	r, err := s.findCopy(identity)
	if err != nil {
		return nil, err
	}
	file, err := s.config.FS.Open(s.getPath(id))
	if err == nil {
		defer file.Close()
		// If a quarantine has replaced the copy since, the name may be that of a file of its successor.
		if current, _ := s.findCopy(identity); current != r {
			return nil, newMissingCopyError(id.Extent)
		}
		_, err = file.ReadAt(data, request.Offset)
		if _, isDiskError := errors.AsType[*fs.PathError](err); isDiskError && id.isLog() {
			readIntactSectors(file, data, request.Offset)
			return data, nil
		}
	}
	if err != nil {
		return nil, errcode.New(errcode.ShardUnavailable, "read %s at offset %d: %w", id.formatName(), request.Offset, err)
	}
	return data, nil
}

// readIntactSectors fills data, with zeros for the sectors that cannot be read, so that one of those costs a log only its own records.
func readIntactSectors(file vfs.Reader, data []byte, offset int64) {
	const sectorBytes = 512
	for sector := range slices.Chunk(data, sectorBytes) {
		if _, err := file.ReadAt(sector, offset); err != nil {
			clear(sector)
		}
		offset += sectorBytes
	}
}
