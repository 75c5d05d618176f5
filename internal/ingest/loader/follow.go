package loader

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
)

const (
	pollInterval = time.Second
	// A rotated file is finished, so that its unterminated last line counts, once
	// it has been unchanged for reopenedIdleTime if the writer has moved on to the
	// new file, and for abandonedIdleTime otherwise.
	reopenedIdleTime  = 2 * time.Second
	abandonedIdleTime = time.Minute
)

// follower loads a log file and the files that rotation makes of it.
//
// It does not track what the rotation did. It keeps every such file open and
// catches each one up whenever it changes; identity by content makes a renamed
// file, a copy and a compressed copy continue the same load.
type follower struct {
	*Loader
	path string
	// files is loaded oldest first, so that a killed follower leaves no gap before the newest loads.
	files []*followedFile
	// history holds the fingerprints of rotated files that precede the follower's work.
	history map[string]bool
	// tag marks the loads of path whose end no follower has seen, and openLoads holds them by ID.
	tag       string
	openLoads map[string]*openLoad
	// displacedPaths are rotated files with unfamiliar names, which were found by their content.
	displacedPaths []string
	// hasReportedTruncation is set after the first notice about copytruncate.
	hasReportedTruncation bool
}

type followedFile struct {
	fileLoad
	info os.FileInfo
	// isListed is set while the followed path or any rotated name names the file.
	isListed bool
	// wasLive is set if isLive has ever been. Such a file is never history.
	wasLive bool
	// description is nil for a file that was live, and for one without a readable record yet.
	description *rotatedFile
	// loadedView and loadedTime are the view and the modification time of the last attempt.
	loadedView inputView
	loadedTime time.Time
	changedAt  time.Time
	lastNotice string
}

// Follow stores the records of path as they are written, through rotation,
// until ctx ends or an error occurs. For a pipe, it returns nil at its end.
func (l *Loader) Follow(ctx context.Context, path string) error {
	info, err := os.Stat(path)
	if path == StandardInput || (err == nil && !info.Mode().IsRegular()) {
		return l.followPipe(ctx, path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		l.notify("%s: waiting for the file to be created", path)
	}
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	follower := &follower{Loader: l, path: path, tag: followTagPrefix + l.hashWithSource([]byte(absolutePath))}
	defer func() {
		for _, file := range follower.files {
			file.file.close()
		}
	}()
	for {
		if err := follower.poll(ctx); err != nil {
			return err
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func (l *Loader) followPipe(ctx context.Context, path string) error {
	file, err := openInput(ctx, path)
	if err != nil {
		return err
	}
	defer file.close()
	load := l.newFileLoad(file)
	load.isFollowed = true
	for {
		view, _, err := file.getView()
		view.isFinal = view.isFinal || (err == nil && file.copyDone == nil)
		if err == nil && (view.isFinal || file.isPlainText(view)) {
			err = load.catchUp(ctx, view)
		}
		switch {
		case err != nil && (view.isFinal || !errors.Is(err, errUnverifiable)):
			return fmt.Errorf("%s: %w", file.name, err)
		case view.isFinal:
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-file.copyDone:
		case <-time.After(pollInterval):
		}
	}
}

func (f *follower) poll(ctx context.Context) error {
	if err := f.scanDirectory(ctx); err != nil {
		return err
	}
	if err := f.describeRotatedFiles(ctx); err != nil {
		return err
	}
	if f.history == nil {
		if err := f.resumeOpenLoads(ctx); err != nil {
			return err
		}
		f.findHistory()
	}
	slices.SortStableFunc(f.files, compareAge)
	for _, file := range f.files {
		err := f.pollFile(ctx, file)
		if errors.Is(err, errRewritten) {
			f.reportTruncation(file)
			// The new content may be truncated again before the next poll.
			err = f.pollFile(ctx, file)
		}
		if file.isFirstStart = false; err != nil && !errors.Is(err, errRewritten) {
			return fmt.Errorf("%s: %w", file.file.name, err)
		}
	}
	if err := f.reviewOpenLoads(ctx); err != nil {
		return err
	}
	f.files = slices.DeleteFunc(f.files, func(file *followedFile) bool {
		isDone := !file.isListed && file.loadedView.isFinal && time.Since(file.changedAt) >= reopenedIdleTime
		if isDone {
			file.file.close()
		}
		return isDone
	})
	return nil
}

// reportTruncation names the one loss that no reader of the file can prevent or measure.
func (f *follower) reportTruncation(file *followedFile) {
	if file.isLive && !f.hasReportedTruncation {
		f.hasReportedTruncation = true
		f.notify("%s: the file was truncated; with copytruncate, lines written between the copy and the truncation are in no file "+
			"and may be lost, so prefer rotation by rename", file.file.name)
	}
}

// scanDirectory opens the files that are new, and updates the names of the others.
func (f *follower) scanDirectory(ctx context.Context) error {
	paths, err := listRotatedFiles(f.path)
	if err != nil {
		return err
	}
	for _, file := range f.files {
		file.isLive, file.isListed = false, false
	}
	for _, path := range slices.Concat(paths, f.displacedPaths, []string{f.path}) {
		file, err := f.findFile(ctx, path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		file.file.name, file.isListed, file.isLive = path, true, path == f.path
		if file.isLive {
			file.wasLive, file.description = true, nil
		}
	}
	return nil
}

// findFile compares inodes, which cannot be reused while the follower keeps them open.
func (f *follower) findFile(ctx context.Context, path string) (*followedFile, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	for _, file := range f.files {
		if os.SameFile(file.info, info) {
			file.info = info
			return file, nil
		}
	}
	opened, err := openInput(ctx, path)
	if err != nil {
		return nil, err
	}
	if info, err = opened.file.Stat(); err != nil {
		opened.close()
		return nil, err
	}
	file := &followedFile{fileLoad: f.newFileLoad(opened), info: info, changedAt: time.Now()}
	file.isFollowed, file.followTag = true, f.tag
	f.files = append(f.files, file)
	return file, nil
}

// isFinished reports whether nothing more will be appended to file.
func (f *follower) isFinished(file *followedFile) bool {
	// While a copytruncate rotation is copying, the live file still has the copy's load.
	hasWriterMoved := file.stored.ID != "" && slices.ContainsFunc(f.files, func(other *followedFile) bool {
		return other.isLive && other.stored.ID != "" && other.stored.ID != file.stored.ID
	})
	idleTime := time.Since(file.changedAt)
	return !file.isLive && (idleTime >= abandonedIdleTime || (hasWriterMoved && idleTime >= reopenedIdleTime))
}

func (f *follower) pollFile(ctx context.Context, file *followedFile) error {
	view, info, err := file.file.getView()
	if err != nil {
		return err
	}
	if !file.wasLive && file.description == nil {
		// Only what describeRotatedFiles has seen is known not to be history.
		view.size, info = file.info.Size(), file.info
	}
	isChanged := view.size != file.loadedView.size || !info.ModTime().Equal(file.loadedTime)
	if isChanged {
		file.changedAt = time.Now()
	}
	if !isChanged && file.loadedView.isFinal {
		return nil
	}
	if view.isFinal = f.isFinished(file); !isChanged && !view.isFinal {
		return nil
	}
	file.loadedView, file.loadedTime = view, info.ModTime()
	if file.description != nil && f.history[file.description.fingerprint] {
		return nil
	}
	err = file.catchUp(ctx, view)
	_, isUndecodable := errors.AsType[*decodeError](err)
	switch {
	case errors.Is(err, errRewritten):
		file.loadedTime = time.Time{}
		return err
	case isUndecodable, errors.Is(err, errUnverifiable):
		// The file is a copy or an archive that may still be in progress. It is tried again when it changes.
		if notice := err.Error(); (view.isFinal || isUndecodable) && notice != file.lastNotice {
			f.notify("%s: skipped until it changes: %s", file.file.name, notice)
			file.lastNotice = notice
		}
	default:
		return err
	}
	return nil
}
