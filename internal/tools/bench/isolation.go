package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

// secondWorkerID is the worker that holds the second copy of a single shard.
const secondWorkerID = "w1"

// linkSecondCopy makes the second worker's data directory a link into Config.SecondCopyDirectory.
func (s *session) linkSecondCopy() error {
	if s.config.SecondCopyDirectory == "" {
		return nil
	}
	target, err := filepath.Abs(s.config.SecondCopyDirectory)
	if err != nil {
		return err
	}
	link := filepath.Join(s.config.Local.Directory, secondWorkerID)
	if _, err := os.Lstat(link); !errors.Is(err, fs.ErrNotExist) {
		if existing, _ := os.Readlink(link); existing != target {
			return fmt.Errorf("%s exists, and is not a link to %s", link, target)
		}
	} else if entries, _ := os.ReadDir(target); len(entries) > 0 {
		return fmt.Errorf("the second copy's directory %s is not empty, and does not belong to %s", target, s.config.Local.Directory)
	} else if err := os.Symlink(target, link); err != nil {
		return err
	}
	return os.MkdirAll(target, 0o750)
}

// isolateWorkers prepares a loaded local cluster for the queries. A second worker on a RAM
// disk would answer hedges from memory and on another core, so it is stopped.
func (s *session) isolateWorkers(ctx context.Context) error {
	if s.config.SecondCopyDirectory != "" {
		s.cluster.local.StopNode(secondWorkerID)
		s.cluster.workers[1].client.Close()
		s.cluster.workers = s.cluster.workers[:1]
		if err := s.waitUntilDown(ctx, secondWorkerID); err != nil {
			return err
		}
	}
	return s.pinWorkers()
}

// waitUntilDown returns once the catalog has marked a worker down. Until then, queries would ask it for every other day.
func (s *session) waitUntilDown(ctx context.Context, id string) error {
	const pollInterval = 100 * time.Millisecond
	for {
		status, err := s.cluster.getCoordinator(0).GetStatus(ctx)
		if err != nil || slices.ContainsFunc(status.Workers, func(worker client.WorkerStatus) bool { return worker.ID == id && worker.State == client.WorkerDown }) {
			return err
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// listLocalWorkers returns the processes of s.cluster.workers, or nil if the cluster is not local.
func (s *session) listLocalWorkers() []localcluster.Node {
	if s.cluster.local == nil {
		return nil
	}
	return s.cluster.local.ListWorkers()[:len(s.cluster.workers)]
}

// pinWorkers applies Config.PinsWorkers.
func (s *session) pinWorkers() error {
	if !s.config.PinsWorkers {
		return nil
	}
	for index, worker := range s.listLocalWorkers() {
		if err := pinProcess(worker.PID, index); err != nil {
			return fmt.Errorf("pin worker %s to a core: %w", worker.ID, err)
		}
	}
	return nil
}
