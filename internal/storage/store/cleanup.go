package store

import (
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/panics"
)

// planCleanupLocked returns a task that removes the files that the copy no longer needs, or nil.
// An active extent keeps its current log, because creating a file delays an append.
func (r *replica) planCleanupLocked(isActive bool) *task {
	closesLog := !isActive && r.hasActiveLog && len(r.records) == 0
	// Until the catalog has confirmed the length of a recovered copy, a file that could not be read may be part of it.
	mayRemove := !r.damaged && (r.sealed || !r.isRecovered) && r.countTasksLocked(cleanupTask) == 0
	if !mayRemove || !closesLog && !r.hasUnusedFiles {
		return nil
	}
	r.hasUnusedFiles = false
	return &task{kind: cleanupTask, run: func(t *task) error {
		err := r.removeFilesInBackground(t.ctx, closesLog)
		if err != nil {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.hasUnusedFiles = true
		}
		return err
	}}
}

func (r *replica) removeFilesInBackground(ctx context.Context, closesLog bool) error {
	if closesLog {
		panics.RunLocked(r.logLock, r.closeLog)
	}
	return r.nameLock.runLocked(ctx, func() error {
		// A file that an earlier process renamed must be durable before those that it replaces are removed.
		if config := &r.store.config; r.isRecovered {
			if err := config.FS.SyncDirectory(config.Directory); err != nil {
				return err
			}
		}
		return r.removeUnusedFiles()
	})
}

// removeUnusedFiles removes the extent's files that its contents do not refer to.
// The caller holds nameLock, or runs exclusively.
func (r *replica) removeUnusedFiles() (err error) {
	// Listing comes first, because an append registers a log before it creates the file.
	for _, id := range r.listFiles() {
		if !r.usesFile(id) {
			err = errors.Join(err, r.store.config.FS.Remove(r.store.getPath(id)))
		}
	}
	return err
}

// listFiles returns the files of the extent that are in the directory now, and perhaps some that are not.
func (r *replica) listFiles() (files []FileID) {
	for _, name := range r.store.files.listExtentFiles(r.extent) {
		if id, ok := parseFileName(name); ok {
			files = append(files, id)
		}
	}
	return files
}

func (r *replica) usesFile(id FileID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.damaged:
		return true
	case id.isLog():
		return r.hasActiveLog && r.activeLog == id.Start ||
			slices.ContainsFunc(r.records, func(record logRecord) bool { return record.logStart == id.Start })
	}
	return r.findDurablePartLocked(id) != nil || findSharedFile(r.sharedFiles, id) != nil
}
