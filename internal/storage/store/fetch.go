package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/transfer"
)

// During a backfill only one copy of an extent, the merge source, merges to the disk. The other fetches the resulting
// files, which takes a tenth of the processor time. Until then it answers from its own log, so neither durability nor
// queries depend on the source. Whenever the source does not deliver, the copy merges for itself. See journal/backfill.md.
const (
	fetchPollInterval = 250 * time.Millisecond
	// fetchTimeout ends the wait for a source that expects to merge but does not, for example because its disk is full.
	fetchTimeout = 2 * time.Minute
)

// errNoMergedFile means that the source has no file that fits the copy's parts, and will not have one soon.
var errNoMergedFile = errors.New("the merge source has no suitable segment file")

// MergedFileList is the state of the merges of one copy.
type MergedFileList struct {
	// Files are the intact segment files that are not slim, in ascending order. They have no fingerprints.
	Files []FileSummary `cbor:"1,keyasint,omitempty"`
	// IsPending means that compaction may still add files without a further append.
	IsPending bool `cbor:"2,keyasint,omitempty"`
}

// MergeSource is a copy that merges on behalf of another. A Store is one.
type MergeSource interface {
	ListMergedFiles(context.Context, snapshot.ExtentIdentity) (*MergedFileList, error)
	ReadChunk(context.Context, *ChunkRequest) ([]byte, error)
}

// SetMergeSource makes the store's copy of extent, if it has one, fetch its merges from source until that first fails to deliver.
func (s *Store) SetMergeSource(extent snapshot.ExtentID, source MergeSource) {
	if r := s.findReplica(extent); r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !r.hasFetchFailed {
			r.mergeSource = source
		}
	}
}

// ListMergedFiles reads no file.
func (s *Store) ListMergedFiles(_ context.Context, identity snapshot.ExtentIdentity) (*MergedFileList, error) {
	// The flag is read before the parts, so that a merge that ends in between shows in at least one of them.
	list := &MergedFileList{IsPending: panics.CallLocked(s.mu.RLocker(), func() bool { return s.pending[identity.Extent] != nil })}
	r, err := s.findCopy(identity)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	list.IsPending = list.IsPending && !r.damaged
	for _, p := range r.parts {
		if p.isDurable() && p.dictionary == nil && !p.isDamaged.Load() {
			list.Files = append(list.Files, FileSummary{Range: p.getID(), Size: p.file.GetSize()})
		}
	}
	return list, nil
}

// expectsFetchLocked reports whether the merge of inputs to the disk is left to the source. Parts that fill the heap cannot wait for it.
func (r *replica) expectsFetchLocked(inputs []*part, goal mergeGoal) bool {
	return r.mergeSource != nil && !goal.isHeapFull && slices.ContainsFunc(inputs, (*part).isLogged)
}

// newFetchTaskLocked returns a task that fetches one file. It claims no span before it knows that of the file.
func (r *replica) newFetchTaskLocked() *task {
	source := r.mergeSource
	return &task{kind: fetchTask, run: func(t *task) error {
		file, err := r.waitForMergedFile(t, source)
		if err == nil {
			err = r.fetchFile(t, source, file)
		}
		if err != nil && t.ctx.Err() == nil {
			r.store.config.Logger.Debug("merging locally", "extent", r.extent, "cause", err)
			panics.RunLocked(&r.mu, func() { r.mergeSource, r.hasFetchFailed = nil, true })
		}
		return nil // The local merge follows at once, and meets any error of this worker's own disk again.
	}}
}

// waitForMergedFile returns a file of source whose span t has claimed.
func (r *replica) waitForMergedFile(t *task, source MergeSource) (FileSummary, error) {
	ctx, cancel := context.WithTimeout(t.ctx, fetchTimeout)
	defer cancel()
	for {
		list, err := source.ListMergedFiles(ctx, r.getIdentity())
		if err != nil {
			return FileSummary{}, err
		}
		if index := slices.IndexFunc(list.Files, func(file FileSummary) bool { return r.maybeClaimSpan(t, file.Range.Span) }); index >= 0 {
			return list.Files[index], nil
		}
		if !list.IsPending || slices.ContainsFunc(list.Files, r.isMisaligned) {
			return FileSummary{}, errNoMergedFile
		}
		if err := clock.Sleep(ctx, fetchPollInterval); err != nil {
			return FileSummary{}, err
		}
	}
}

// isMisaligned reports whether file has batches that wait for a fetch, but splits a part. Parts only grow, so it will never fit.
func (r *replica) isMisaligned(file FileSummary) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	parts := findParts(r.parts, file.Range.Span)
	return slices.ContainsFunc(parts, (*part).isLogged) && (parts[0].Start < file.Range.Start || getPartsEnd(parts) > file.Range.End)
}

// maybeClaimSpan gives span to t if a file with that span would replace whole parts, as the result of a local merge does.
func (r *replica) maybeClaimSpan(t *task, span snapshot.Span) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	parts := findParts(r.parts, span)
	isAligned := len(parts) > 0 && parts[0].Start == span.Start && getPartsEnd(parts) == span.End && len(listGaps(parts, span)) == 0
	if !isAligned || len(parts) == 1 && parts[0].isDurable() || span.End > r.committedEnd || r.damaged || slices.ContainsFunc(parts, r.isClaimedLocked) {
		return false
	}
	t.span = span
	return true
}

func (r *replica) fetchFile(t *task, source MergeSource, file FileSummary) error {
	name, err := r.stageDownload(t.ctx, source.ReadChunk, FileSummary{Range: r.getSegmentID(file.Range.Span), Size: file.Size})
	if err != nil {
		return err
	}
	return r.installStagedFile(t, name, file.Range.Span)
}

// stageDownload is stageFile for the file of another copy. It verifies every byte. The checksums cover the header, which
// names the file, and the ID of the build, so neither another file nor chunks of two builds of this one can pass.
func (r *replica) stageDownload(ctx context.Context, readChunk func(context.Context, *ChunkRequest) ([]byte, error), file FileSummary) (string, error) {
	s := r.store
	name := s.getPath(file.Range) + vfs.TemporarySuffix
	_ = s.config.FS.Remove(name) // Download would continue a leftover, which the verification then rejects.
	s.cache.lend(transfer.BufferBytes)
	err := transfer.Download(ctx, s.config.FS, name, file.Size, func(ctx context.Context, offset int64, size int) ([]byte, error) {
		return readChunk(ctx, &ChunkRequest{File: file.Range, Token: r.getToken(), Offset: offset, Size: size})
	})
	s.cache.lend(-transfer.BufferBytes)
	if err == nil {
		err = s.verifyFile(name, file.Range, func(int) error { return ctx.Err() })
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		_ = s.config.FS.Remove(name) // A leftover goes at the next start.
		return "", err
	}
	s.counters.segmentBytes.Add(file.Size)
	s.counters.fetchedBytes.Add(file.Size)
	return name, nil
}
