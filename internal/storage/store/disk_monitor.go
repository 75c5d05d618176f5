package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/wakeup"
)

const (
	// A failed read or write shortens the time between two probes from probeInterval to minProbeInterval.
	probeInterval, minProbeInterval = 10 * time.Second, time.Second
	probeFileName                   = "probe" + vfs.TemporarySuffix
	// diskTimeoutSeconds is how long a probe, or any one call, may take.
	diskTimeoutSeconds = 30
)

var errDiskTimeout = fmt.Errorf("the disk has not answered for %d seconds", diskTimeoutSeconds)

// MonitorDisk writes and reads a file in probeDirectory periodically, until ctx ends. Without that, a disk could be dead for
// a day while caches answer the queries. While the probe fails, each copy with an unreadable file is reported as damaged.
// It also detects the hung calls of all other users of the disk.
func (s *Store) MonitorDisk(ctx context.Context, probeDirectory string) {
	ctx, cancel := context.WithCancel(ctx)
	detector := panics.WaitGroup{OnPanic: panics.Exit}
	defer detector.Wait()
	defer cancel()
	newHangs := wakeup.NewSignal()
	detector.GoLoop(ctx, func(ctx context.Context) { s.detectHungCalls(ctx, newHangs) })
	detector.GoLoop(ctx, func(ctx context.Context) {
		for newHangs.Wait(ctx) {
			s.findHungCopies(ctx)
		}
	})
	probes, headerReads := diskCaller{store: s}, diskCaller{store: s}
	for clock.Sleep(ctx, minProbeInterval) == nil {
		select {
		case <-time.After(probeInterval - minProbeInterval):
		case <-s.diskErrors:
		case <-ctx.Done():
			return
		}
		err := probes.runCall(ctx, func() error { return probeDisk(s.config.FS, path.Join(probeDirectory, probeFileName)) })
		if ctx.Err() == nil && s.recordProbeResult(err) {
			s.checkHeaders(ctx, &headerReads)
		}
	}
}

// IsDiskFailing reports whether any call is hung, or the last probe of MonitorDisk timed out or failed for another reason than a lack of space.
func (s *Store) IsDiskFailing() bool {
	return s.isDiskFailing.Load() || len(s.stalls.ListHungCalls()) > 0
}

// IsDiskPartlyHung reports whether a call is hung although the last probe has passed.
func (s *Store) IsDiskPartlyHung() bool {
	return !s.isDiskFailing.Load() && len(s.stalls.ListHungCalls()) > 0
}

// MonitorCalls returns an FS for other files on the store's disk, whose hung calls count for IsDiskFailing too.
func (s *Store) MonitorCalls(base vfs.FS) vfs.FS { return s.stalls.MonitorCalls(base) }

// IsDiskHung reports whether a probe or a read has been waiting for diskTimeoutSeconds. A disk that only refuses writes is not hung.
func (s *Store) IsDiskHung() bool {
	return s.isProbeBlocked.Load() || s.stalls.GetLongestWait() >= diskTimeoutSeconds*time.Second
}

func (s *Store) recordProbeResult(err error) (isFailing bool) {
	s.isProbeBlocked.Store(errors.Is(err, errDiskTimeout))
	// A disk without free inodes, or beyond a quota, reports free bytes but takes no data.
	lacksSpace := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	if lacksSpace {
		_ = s.recordDiskFailure(err) // No client waits for the probe.
	}
	isFailing = isDamage(err) && !lacksSpace
	switch wasFailing := s.isDiskFailing.Swap(isFailing); {
	case isFailing && !wasFailing:
		s.config.Logger.Error("disk is failing", "error", err)
	case wasFailing && !isFailing:
		s.config.Logger.Info("disk has recovered")
	}
	return isFailing
}

// ProbeDisk syncs, reads and removes a temporary file with the given name. It blocks while the disk hangs.
func (s *Store) ProbeDisk(name string) error { return probeDisk(s.config.FS, name) }

// probeDisk makes a write and a read that no cache can answer.
func probeDisk(fs vfs.FS, name string) error {
	_ = fs.Remove(name) // If a leftover cannot be removed, Create fails.
	output, err := fs.Create(name)
	if err != nil {
		return err
	}
	defer func() { _ = fs.Remove(name) }()
	expected := encodeHeader(FileID{}, formatVersion)
	_, err = output.Write(expected)
	if err := errors.Join(err, output.Sync(), output.Close()); err != nil {
		return err
	}
	actual, err := readUncachedHeader(fs, name)
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("%s has the bytes %x, expected %x", name, actual, expected)
	}
	return err
}

func readUncachedHeader(fs vfs.FS, name string) ([]byte, error) {
	return readUncachedSample(fs, name, 0)
}

// readUncachedSample reads headerBytes from the disk. An offsetPercent of 0 selects the first bytes of the file, and 100 the last.
func readUncachedSample(fs vfs.FS, name string, offsetPercent int64) ([]byte, error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	file.DropCache()
	sample := make([]byte, headerBytes)
	_, err = file.ReadAt(sample, max(0, file.GetSize()-headerBytes)*offsetPercent/100)
	return sample, err
}

// checkHeaders tells a disk that has lost its files from one that only refuses writes, whose copies still count.
func (s *Store) checkHeaders(ctx context.Context, reads *diskCaller) {
	for _, r := range s.listReplicas() {
		isSuspect := func(id FileID) bool {
			if r.isDamaged() {
				return false
			}
			err := reads.runCall(ctx, func() error {
				header, err := readUncachedHeader(s.config.FS, s.getPath(id))
				// The records of a log outlive its header.
				if err == nil && !id.isLog() {
					_, err = checkHeader(header, id)
				}
				return err
			})
			if errors.Is(err, errDiskTimeout) {
				_ = r.markDamaged(err) // A scrub would block too.
				return false
			}
			return err != nil
		}
		_ = r.scrubFiles(ctx, isSuspect, nil) // Damage is recorded in the replica.
	}
}

// diskCaller gives a timeout to system calls, which cannot be canceled. It runs one at a time, so
// that a hung disk blocks only one thread. One goroutine uses it.
type diskCaller struct {
	store *Store
	// pending receives the result of a call that was abandoned. It is nil if there is none.
	pending chan error
}

// runCall returns the result of call, or errDiskTimeout. It does that at once while an earlier call is blocked.
func (c *diskCaller) runCall(ctx context.Context, call func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if c.pending != nil && len(c.pending) == 0 {
		return errDiskTimeout
	}
	result := make(chan error, 1)
	c.pending = result
	c.store.goroutines.Go(func() { result <- call() })
	// With a single timer, a pause of the whole process would count against the disk.
	for range diskTimeoutSeconds {
		select {
		case err := <-result:
			c.pending = nil
			return err
		case <-time.After(time.Second):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errDiskTimeout
}
