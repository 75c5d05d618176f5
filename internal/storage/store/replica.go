package store

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/wal"
)

// replica is the copy of one extent:
//
//	0 <= durable end <= indexed end <= committed end <= end
//	| durable parts | in-memory parts |          tail          |
//
// The logs hold every batch from the durable end on.
type replica struct {
	store  *Store
	extent snapshot.ExtentID
	// changeCount counts the calls of scheduleCompaction. The store's mutex guards it.
	changeCount uint64
	// retryTime delays compaction after a failure. Only the compactor uses it.
	retryTime time.Time

	// Lock order: fileLock, indexLock, logLock, mu. The three are separate so that
	// neither an append nor a query ever waits for a merge.
	fileLock  lock // Held to replace parts and to remove files.
	indexLock lock // Held to turn the tail into parts.
	logLock   lock // Held to use logWriter and logBytes.
	logWriter *wal.Writer
	logBytes  int
	// hasUnreadFiles means that recovery skipped a file after an I/O error. fileLock guards it.
	hasUnreadFiles bool

	mu sync.Mutex
	// parts are adjacent, from sequence 0. The slice is replaced, never modified,
	// and owns one reference to each.
	parts []*part
	tail  []logRecord
	// logs has the span of each log file, ascending. logWriter appends to the last.
	logs []snapshot.Span
	// committedEnd is a lower bound on the catalog's batch count.
	committedEnd snapshot.Sequence
	// readOnly is set when no further append can succeed.
	readOnly, sealed, damaged bool
	lastAppend, lastRead      time.Time
}

func newReplica(store *Store, extent snapshot.ExtentID) *replica {
	return &replica{store: store, extent: extent, fileLock: newLock(), indexLock: newLock(), logLock: newLock()}
}

func getPartsEnd(parts []*part) snapshot.Sequence {
	if len(parts) == 0 {
		return 0
	}
	return parts[len(parts)-1].End
}

func (r *replica) getEndLocked() snapshot.Sequence {
	return getPartsEnd(r.parts) + snapshot.Sequence(len(r.tail))
}

// getDurableParts returns the longest prefix of parts that is on disk.
func getDurableParts(parts []*part) []*part {
	if index := slices.IndexFunc(parts, func(p *part) bool { return !p.isDurable() }); index >= 0 {
		return parts[:index]
	}
	return parts
}

// retainAllParts returns the current parts, which the caller must release.
func (r *replica) retainAllParts() []*part {
	r.mu.Lock()
	defer r.mu.Unlock()
	retainParts(r.parts)
	return r.parts
}

func (r *replica) getSegmentID(span snapshot.Span) fileID {
	return fileID{Extent: r.extent, Span: span}
}

func (r *replica) getLogID(start snapshot.Sequence) fileID {
	return r.getSegmentID(snapshot.Span{Start: start, End: start})
}

// markDamaged records that cause makes the copy incomplete, and returns the error for a reader.
func (r *replica) markDamaged(cause error) error {
	r.mu.Lock()
	wasDamaged := r.damaged
	r.damaged, r.readOnly = true, true
	r.mu.Unlock()
	if !wasDamaged {
		r.store.config.Logger.Error("copy of extent is damaged", "extent", r.extent, "error", cause)
		if onDamage := r.store.config.OnDamage; onDamage != nil {
			onDamage(r.extent)
		}
	}
	return errcode.New(errcode.ShardUnavailable, "copy of extent %d is damaged: %w", r.extent, cause)
}

// replaceContents makes parts the whole of a sealed copy. The caller holds fileLock.
func (r *replica) replaceContents(parts []*part) {
	r.indexLock.acquire()
	defer r.indexLock.release()
	r.logLock.acquire()
	defer r.logLock.release()
	r.closeLog()
	r.mu.Lock()
	defer r.mu.Unlock()
	releaseParts(r.parts)
	r.parts, r.tail, r.logs, r.committedEnd = parts, nil, nil, getPartsEnd(parts)
	r.readOnly, r.sealed, r.damaged = true, true, false
}

// removeUnusedFiles removes the extent's files that are neither a part nor a log.
// The caller holds fileLock.
func (r *replica) removeUnusedFiles() error {
	// Listing comes first, because an append registers a log before it creates the file.
	names, err := r.store.config.FS.List(r.store.config.Directory)
	prefix := formatExtentPrefix(r.extent)
	for _, name := range names {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		if id, ok := parseFileName(name); ok && !r.usesFile(id) {
			err = errors.Join(err, r.store.config.FS.Remove(r.store.getPath(id)))
		}
	}
	return err
}

func (r *replica) usesFile(id fileID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if id.isLog() {
		return slices.ContainsFunc(r.logs, func(log snapshot.Span) bool { return log.Start == id.Start })
	}
	return slices.ContainsFunc(r.parts, func(p *part) bool { return p.Span == id.Span && p.isDurable() })
}
