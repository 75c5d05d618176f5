package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/transfer"
)

// archivedFile is an element of an extent's index.
type archivedFile struct {
	_       struct{} `cbor:",toarray"`
	Summary store.FileSummary
	Object  Object
}

func formatIndexStem(extent snapshot.ExtentID) string { return fmt.Sprintf("extents/%d/index", extent) }

func (f archivedFile) formatStem() string {
	return fmt.Sprintf("extents/%d/%s", f.Summary.Range.Extent, f.Summary.FormatName())
}

func (a *Archive) readIndex(ctx context.Context, extent *Extent) (files []archivedFile, err error) {
	err = a.readMessage(ctx, formatIndexStem(extent.Batches.Extent), extent.Index, &files)
	return files, err
}

// listIntactFiles returns what remains of previous, which may be nil, and whether that is all of it.
func (a *Archive) listIntactFiles(ctx context.Context, previous *Extent, isFullCheck bool) (intact []archivedFile, isWhole bool, err error) {
	if previous == nil {
		return nil, false, nil
	}
	files, err := a.readIndex(ctx, previous)
	if IsObjectLost(err) {
		return nil, false, nil
	}
	for _, file := range files {
		if err := a.checkObject(ctx, file.formatStem(), file.Object, isFullCheck); err == nil {
			intact = append(intact, file)
		} else if !IsObjectLost(err) {
			return nil, false, err
		}
	}
	return intact, len(intact) == len(files), err
}

// backUpExtent writes the batches that the previous backup lacks, or has lost.
func (a *Archive) backUpExtent(ctx context.Context, source *store.Store, request *BackupRequest) (*BackupReply, error) {
	intact, isWhole, err := a.listIntactFiles(ctx, request.Previous, request.IsFullCheck)
	if err != nil {
		return nil, err
	}
	batches := Batches{Extent: request.Batches.Extent, Span: request.Batches.Span}
	if isWhole && request.Previous.Batches == batches {
		return &BackupReply{Extent: *request.Previous}, nil
	}
	var segments []store.FileSummary
	for _, file := range intact {
		if !file.Summary.IsLog() { // The name of a log does not say which batches it has.
			segments = append(segments, file.Summary)
		}
	}
	var files []archivedFile
	reply := &BackupReply{Extent: Extent{Batches: batches}}
	reused, err := source.ExportFiles(ctx, request.Batches, segments, func(summary store.FileSummary, contents vfs.Reader) error {
		object, writtenBytes, err := a.putObject(ctx, archivedFile{Summary: summary}.formatStem(), contents, summary.Size)
		files, reply.WrittenBytes = append(files, archivedFile{Summary: summary, Object: object}), reply.WrittenBytes+writtenBytes
		return err
	})
	if err != nil {
		return nil, err
	}
	files = append(files, slices.DeleteFunc(intact, func(file archivedFile) bool { return !slices.Contains(reused, file.Summary) })...)
	slices.SortFunc(files, func(x, y archivedFile) int {
		return cmp.Or(cmp.Compare(x.Summary.Range.Start, y.Summary.Range.Start), cmp.Compare(x.Summary.Range.End, y.Summary.Range.End))
	})
	for _, file := range files {
		reply.Extent.FileBytes += file.Object.Size
	}
	index, writtenBytes, err := a.putMessage(ctx, formatIndexStem(request.Batches.Extent), files)
	reply.Extent.Index, reply.WrittenBytes = index, reply.WrittenBytes+writtenBytes
	return reply, err
}

// restoreExtent gives target a complete copy by a repair, which verifies every byte and resumes an earlier attempt.
func (a *Archive) restoreExtent(ctx context.Context, target *store.Store, batches snapshot.BatchRange, files []archivedFile, failedTokens []snapshot.Token) error {
	// The repair quarantines a copy with any other token. That may be of commands that the catalog has lost, and in no backup.
	if existing, isFound := target.FindIdentity(batches.Extent); isFound && slices.Contains(failedTokens, existing.Token) {
		if err := a.takeOverCopy(ctx, target, existing, batches.Token, files); err != nil {
			return err
		}
	}
	restoreErr := target.Repair(ctx, batches, []store.Source{&extentSource{archive: a, files: files}})
	if errcode.Get(restoreErr) == errcode.ShardUnavailable {
		// A repair only knows which batch it lacks. The digests tell which object is at fault.
		return cmp.Or(a.checkFiles(ctx, files), restoreErr)
	}
	return restoreErr
}

// takeOverCopy gives token to the existing copy of a failed attempt if that consists of files
// of this backup. Otherwise it deletes the copy, but only if the backup can replace it.
func (a *Archive) takeOverCopy(ctx context.Context, target *store.Store, existing snapshot.ExtentIdentity, token snapshot.Token, files []archivedFile) error {
	if target.HasOnlyFiles(existing, func(local store.FileSummary) bool { return isArchivedFile(ctx, target, existing.Token, local, files) }) {
		return target.AssignToken(ctx, existing, token)
	}
	if err := cmp.Or(a.checkFiles(ctx, files), ctx.Err()); err != nil {
		return err
	}
	return target.Delete(ctx, existing)
}

// checkFiles verifies the digests of files at the location.
func (a *Archive) checkFiles(ctx context.Context, files []archivedFile) error {
	for _, file := range files {
		if err := a.checkObject(ctx, file.formatStem(), file.Object, true); err != nil {
			return err
		}
	}
	return nil
}

// isArchivedFile reports whether the file local of target is readable and equals one of files. Equal summaries do not
// prove that, because the fingerprint of a log covers only its last records.
func isArchivedFile(ctx context.Context, target *store.Store, token snapshot.Token, local store.FileSummary, files []archivedFile) bool {
	index := slices.IndexFunc(files, func(file archivedFile) bool { return file.Summary == local })
	if index < 0 {
		return false
	}
	object, err := measureLocalFile(ctx, target, token, local)
	return err == nil && object.Digest == files[index].Object.Digest
}

// measureLocalFile returns the Object that the file local of target would be in a backup.
func measureLocalFile(ctx context.Context, target *store.Store, token snapshot.Token, local store.FileSummary) (Object, error) {
	digest := sha256.New()
	for offset := int64(0); offset < local.Size; offset += transfer.ChunkBytes {
		chunk, err := target.ReadChunk(ctx, &store.ChunkRequest{File: local.Range, Token: token, Offset: offset, Size: int(min(transfer.ChunkBytes, local.Size-offset))})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return Object{}, err
		}
		digest.Write(chunk)
	}
	return Object{Digest: [sha256.Size]byte(digest.Sum(nil)), Size: local.Size}, nil
}

// extentSource is the store.Source of one extent in a backup.
type extentSource struct {
	archive *Archive
	files   []archivedFile
}

// ListFiles omits a suspect that fails its digest, as a worker does.
func (s *extentSource) ListFiles(ctx context.Context, request *store.FileListRequest) (summaries []store.FileSummary, _ error) {
	for _, file := range s.files {
		if !file.Summary.IsLog() && slices.Contains(request.Suspects, file.Summary.Range) && s.archive.checkFiles(ctx, []archivedFile{file}) != nil {
			continue
		}
		if file.Summary.IsLog() { // This keeps a download from continuing that of another backup's log with the same last records.
			file.Summary.Fingerprint = binary.LittleEndian.Uint64(file.Object.Digest[:])
		}
		summaries = append(summaries, file.Summary)
	}
	return summaries, nil
}

func (s *extentSource) ReadChunk(ctx context.Context, request *store.ChunkRequest) ([]byte, error) {
	file := s.files[slices.IndexFunc(s.files, func(file archivedFile) bool { return file.Summary.Range == request.File })]
	return s.archive.readRange(ctx, file.Object.formatName(file.formatStem()), request.Offset, int64(request.Size))
}
