package bench

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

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

// makeWorkersCold restarts every worker, which empties its page cache, and then evicts its files.
func (s *session) makeWorkersCold(ctx context.Context) error {
	local := s.cluster.local
	for _, worker := range local.ListWorkers() {
		if err := local.RestartNode(worker.ID); err != nil {
			return err
		}
	}
	for _, worker := range local.ListWorkers() {
		if err := local.WaitUntilReady(ctx, worker.ID); err != nil {
			return err
		}
	}
	for _, worker := range local.ListWorkers() {
		if err := EvictFiles(worker.DataDir); err != nil {
			return err
		}
	}
	return nil
}

// executeColdQueries runs the executions one at a time, each as the first query of every worker.
func (s *session) executeColdQueries(ctx context.Context, executions []*execution) error {
	for index := range executions {
		if err := s.makeWorkersCold(ctx); err != nil {
			return err
		}
		s.executeQueries(ctx, executions[index:index+1], 1, nil)
	}
	return nil
}
