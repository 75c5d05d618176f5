package bench

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/shardstat/shardstat/internal/base/vfs"
)

// EvictFiles asks the operating system to drop its cached copy of every file below directory.
func EvictFiles(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var file vfs.Reader
		if err == nil && entry.Type().IsRegular() {
			if file, err = vfs.OS.Open(path); err == nil {
				file.DropCache()
				err = file.Close()
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // A running engine removes files.
			return nil
		}
		return err
	})
}

// restartWorkers empties the page caches of the workers.
func (s *session) restartWorkers(ctx context.Context) error {
	for _, worker := range s.listLocalWorkers() {
		if err := s.cluster.local.RestartNode(worker.ID); err != nil {
			return err
		}
	}
	for _, worker := range s.listLocalWorkers() {
		if err := s.cluster.local.WaitUntilReady(ctx, worker.ID); err != nil {
			return err
		}
	}
	return s.pinWorkers()
}

// executeColdQueries runs the executions one at a time on evicted files and, with QueryConfig.Cold, on new processes.
func (s *session) executeColdQueries(ctx context.Context, executions []*execution) error {
	start, progress := time.Now(), s.newProgressCounter("queries", len(executions))
	for index, execution := range executions {
		if s.isOverdue(start) {
			break
		}
		if s.config.Queries.Cold {
			if err := s.restartWorkers(ctx); err != nil {
				return err
			}
		}
		for _, worker := range s.listLocalWorkers() {
			if err := EvictFiles(worker.DataDir); err != nil {
				return err
			}
		}
		s.executeQuery(ctx, execution, s.cluster.getCoordinator(index))
		progress.increment()
	}
	return nil
}
