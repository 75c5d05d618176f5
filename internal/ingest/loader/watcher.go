package loader

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
)

const (
	watchInterval = 100 * time.Millisecond
	// maxWatchDelay is the time between two checks above which the process counts as having been paused.
	maxWatchDelay = time.Second
)

// watcher opens every file that has the followed name. It never waits for the cluster, so
// the follower gets such a file even if it has been moved or deleted by the end of an outage.
type watcher struct {
	path    string
	getTime func() time.Time

	mu sync.Mutex
	// files have been opened since the last takeFiles, oldest first.
	files []*input
	// truncationCount is the number of truncations since the last takeFiles, at takenAt.
	truncationCount int
	takenAt         time.Time
	// liveInfo describes the last file that had the name, as of checkedAt.
	liveInfo  os.FileInfo
	checkedAt time.Time
	// hasMissedFile is set if, since the last takeMissedFile, a file or the content between two truncations may have had the name unseen.
	// Nothing keeps the copy of a truncated file open, so one truncation counts too while the follower is blocked.
	hasMissedFile bool
}

func newWatcher(path string, getTime func() time.Time) *watcher {
	w := &watcher{path: path, getTime: getTime, checkedAt: getTime(), takenAt: getTime()}
	w.checkPath()
	return w
}

// start checks the path regularly until stop is called.
func (w *watcher) start(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	running := panics.WaitGroup{OnPanic: panics.Exit}
	running.Go(func() {
		for clock.Sleep(ctx, watchInterval) == nil {
			w.checkPath()
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func (w *watcher) checkPath() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.checkPathLocked()
}

// checkPathLocked ignores errors, since the next check tries again and the follower reports those that last.
func (w *watcher) checkPathLocked() {
	previousTime := w.checkedAt
	w.checkedAt = w.getTime()
	info, err := os.Stat(w.path)
	isSameFile := err == nil && w.liveInfo != nil && os.SameFile(info, w.liveInfo)
	if w.checkedAt.Sub(previousTime) > maxWatchDelay && (!isSameFile || !info.ModTime().Equal(w.liveInfo.ModTime())) {
		w.hasMissedFile = true
	}
	switch {
	case isSameFile:
		if info.Size() < w.liveInfo.Size() {
			if w.truncationCount++; w.truncationCount > 1 || w.checkedAt.Sub(w.takenAt) > pollInterval+maxWatchDelay {
				w.hasMissedFile = true
			}
		}
		w.liveInfo = info
	case err == nil && info.Mode().IsRegular():
		file, _, err := openRegularFile(w.path)
		if err != nil {
			w.hasMissedFile = true
			return
		}
		w.liveInfo, _ = file.file.Stat()
		w.files = append(w.files, file)
	}
}

// takeFiles returns the files that have got the name since the last call. The caller closes them.
func (w *watcher) takeFiles() []*input {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.checkPathLocked()
	files := w.files
	w.files, w.truncationCount, w.takenAt = nil, 0, w.getTime()
	return files
}

// takeMissedFile returns hasMissedFile and clears it.
func (w *watcher) takeMissedFile() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.checkPathLocked()
	hasMissedFile := w.hasMissedFile
	w.hasMissedFile = false
	return hasMissedFile
}

func (w *watcher) recordMissedFile() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hasMissedFile = true
}
