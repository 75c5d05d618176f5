package store

import (
	"context"
	"fmt"
	"path"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// summarySuffix ends the name of an extent's summary: <extent>.summary. It is a page file whose header
// names the extent and its sealed length, so a summary of other batches fails like a damaged one.
//
// A summary is derived data. It is never part of a repair or of an inventory, and whatever is wrong with it is answered by building it again.
const summarySuffix = "summary"

// summaryFile is an opened summary. It is reference-counted like a part.
type summaryFile struct {
	snapshot.Span
	replica        *replica
	file           vfs.Reader
	owner          *pagecache.Owner
	opened         pagecache.Slot[*summary.Summary]
	referenceCount atomic.Int32
}

func (r *replica) getSummaryPath() string {
	return path.Join(r.store.config.Directory, formatSummaryName(r.extent))
}

func formatSummaryName(extent snapshot.ExtentID) string {
	return fmt.Sprintf("%d.%s", extent, summarySuffix)
}

func parseSummaryName(name string) (extent snapshot.ExtentID, ok bool) {
	_, err := fmt.Sscanf(name, "%d."+summarySuffix, &extent)
	return extent, err == nil && name == formatSummaryName(extent)
}

// openSummaryFile opens the summary of the batches below end, and reads nothing.
func (r *replica) openSummaryFile(end snapshot.Sequence) (*summaryFile, error) {
	file, err := r.store.config.FS.Open(r.getSummaryPath())
	if err != nil {
		return nil, err
	}
	f := &summaryFile{Span: snapshot.Span{End: end}, replica: r, file: file, owner: r.store.cache.NewOwner()}
	f.referenceCount.Store(1)
	return f, nil
}

func (f *summaryFile) newPageFileConfig() pagefile.Config {
	config := newPageFileConfig(f.replica.getSegmentID(f.Span), f.file)
	config.Name = formatSummaryName(f.replica.extent)
	return config
}

// load returns the summary, to be read on behalf of access, or nil if it is unreadable. The caller holds a reference.
func (f *summaryFile) load(access *pagecache.Access) *summary.Summary {
	opened, err := f.opened.Load(f.owner, access, func() (*summary.Summary, int, error) {
		config := f.newPageFileConfig()
		config.Owner, config.OnError = f.owner, f.discardIfDamaged
		reader, err := pagefile.Open(config, access)
		if err != nil {
			return nil, 0, err
		}
		return summary.Open(reader, access)
	})
	if err != nil {
		f.discardIfDamaged(err)
		return nil
	}
	return opened.WithAccess(access)
}

// discardIfDamaged has the summary built again. The copy itself is as good as before.
func (f *summaryFile) discardIfDamaged(cause error) {
	r, isDamaged := f.replica, isDamage(cause)
	r.mu.Lock()
	isDiscarded := r.summary == f && isDamaged
	if isDiscarded {
		r.summary = nil
	}
	r.mu.Unlock()
	if isDiscarded {
		r.store.config.Logger.Warn("summary of extent is unusable and will be rebuilt", "extent", r.extent, "error", cause)
		f.release()
		r.store.scheduleCompaction(r)
	}
}

// release ignores nil.
func (f *summaryFile) release() {
	if f != nil && f.referenceCount.Add(-1) == 0 {
		f.owner.Close()
		_ = f.file.Close() // It was only read.
	}
}

// retainSummary returns nil if the copy has no summary.
func (r *replica) retainSummary() *summaryFile {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.summary != nil {
		r.summary.referenceCount.Add(1)
	}
	return r.summary
}

// replaceSummary takes over the reference to replacement, which may be nil.
func (r *replica) replaceSummary(replacement *summaryFile) {
	r.mu.Lock()
	replaced := r.summary
	r.summary = replacement
	r.mu.Unlock()
	replaced.release()
}

// AcquireSummaries returns, for each range, the summary of exactly its batches or nil. They
// stay readable until release is called. Their reads belong to pagecache.GetAccess(ctx).
func (s *Store) AcquireSummaries(ctx context.Context, ranges []snapshot.BatchRange) (summaries []*summary.Summary, release func()) {
	access, files := pagecache.GetAccess(ctx), make([]*summaryFile, len(ranges))
	summaries = make([]*summary.Summary, len(ranges))
	var coldIndexes []int
	for index, batches := range ranges {
		if r, err := s.findCopy(batches.GetIdentity()); err == nil {
			files[index] = r.retainSummary()
		}
		if f := files[index]; f == nil || f.Span != batches.Span {
			continue
		} else if opened, isCached := f.opened.Find(access); isCached {
			summaries[index] = opened.WithAccess(access)
		} else {
			coldIndexes = append(coldIndexes, index)
		}
	}
	_ = openConcurrently(ctx, coldIndexes, func(index int) error { // The function never fails.
		summaries[index] = files[index].load(access)
		return nil
	})
	return summaries, func() {
		for _, f := range files {
			f.release()
		}
	}
}

// recoverSummaries adopts the summary files among names, and removes those without a copy. An extent that has a
// summary is wholly in segment files, which therefore give its length. If some were lost, the first read discards it.
func (s *Store) recoverSummaries(storedNames []string) {
	for _, storedName := range storedNames {
		name, token := parseStoredName(storedName)
		extent, isSummary := parseSummaryName(name)
		if !isSummary {
			continue
		}
		if r := s.findReplica(extent); r == nil || r.getToken() != token {
			_ = s.storedFiles.FS.Remove(path.Join(s.config.Directory, storedName)) // A leftover only wastes space.
		} else if recovered, err := r.openSummaryFile(r.committedEnd); err == nil {
			r.replaceSummary(recovered)
		}
	}
}

// removeSummary must run exclusively.
func (r *replica) removeSummary() error {
	return r.store.files.Remove(r.getSummaryPath())
}

// scrubSummary verifies the summary by its name, which also detects its removal.
func (r *replica) scrubSummary(ctx context.Context, pace func(readBytes int) error) {
	f := r.retainSummary()
	if f == nil {
		return
	}
	defer f.release()
	if err := r.store.verifyFile(r.getSummaryPath(), r.getSegmentID(f.Span), pace); err != nil && ctx.Err() == nil {
		f.discardIfDamaged(err)
	}
}
