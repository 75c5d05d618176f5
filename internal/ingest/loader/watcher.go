package loader

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
)

const (
	watchInterval = 100 * time.Millisecond
	// maxWatchDelay is the time between two checks above which the process counts as having been paused.
	maxWatchDelay = time.Second
)

// watcher opens every file that has the followed name. It never waits for the cluster, so
// the follower gets such a file even if it has been moved or deleted by the end of an outage.
type watcher struct {
	path string

	mu sync.Mutex
	// files have been opened since the last takeFiles, oldest first.
	files []*input
	// truncationCount is the number of truncations since the last takeFiles, at takenAt.
	truncationCount int
	takenAt         time.Time
	// liveInfo describes the last file that had the name, as of checkedAt.
	liveInfo  os.FileInfo
	checkedAt time.Time
	// missedAt is the last time at which a file, or content between two truncations, may have had the name unseen.
	// Nothing keeps the copy of a truncated file open, so one truncation counts too while the follower is blocked.
	missedAt time.Time
	// truncationTimes are those of the last two truncations, the later first. A pause of the process counts as two.
	truncationTimes [2]time.Time
}

// startWatcher returns a watcher, and the function that stops it.
func startWatcher(ctx context.Context, path string) (_ *watcher, stop func()) {
	w := &watcher{path: path, checkedAt: time.Now(), takenAt: time.Now()}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for clock.Sleep(ctx, watchInterval) == nil {
			w.mu.Lock()
			w.checkPathLocked()
			w.mu.Unlock()
		}
	})
	return w, func() {
		cancel()
		running.Wait()
		for _, file := range w.takeFiles() {
			file.close()
		}
	}
}

// checkPathLocked ignores errors, since the next check tries again and the follower reports those that last.
func (w *watcher) checkPathLocked() {
	previousTime := w.checkedAt
	w.checkedAt = time.Now()
	info, err := os.Stat(w.path)
	isSameFile := err == nil && w.liveInfo != nil && os.SameFile(info, w.liveInfo)
	if time.Since(previousTime) > maxWatchDelay && (!isSameFile || !info.ModTime().Equal(w.liveInfo.ModTime())) {
		w.missedAt, w.truncationTimes = time.Now(), [2]time.Time{time.Now(), time.Now()}
	}
	switch {
	case isSameFile:
		if info.Size() < w.liveInfo.Size() {
			w.truncationTimes = [2]time.Time{time.Now(), w.truncationTimes[0]}
			if w.truncationCount++; w.truncationCount > 1 || time.Since(w.takenAt) > pollInterval+maxWatchDelay {
				w.missedAt = time.Now()
			}
		}
		w.liveInfo = info
	case err == nil && info.Mode().IsRegular():
		file, err := os.Open(w.path)
		if err != nil {
			w.missedAt = time.Now()
			return
		}
		w.liveInfo, _ = file.Stat()
		w.files = append(w.files, &input{name: w.path, file: file, firstModifiedTime: info.ModTime(), inode: getInode(info)})
	}
}

// takeFiles returns the files that have got the name since the last call. The caller closes them.
func (w *watcher) takeFiles() []*input {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.checkPathLocked()
	files := w.files
	w.files, w.truncationCount, w.takenAt = nil, 0, time.Now()
	return files
}

func (w *watcher) mayHaveMissedFilesSince(start time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.checkPathLocked()
	return w.missedAt.After(start)
}

func (w *watcher) mayHaveTwoTruncationsSince(start time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.truncationTimes[1].After(start)
}

func (w *watcher) recordMissedFile() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.missedAt = time.Now()
}
