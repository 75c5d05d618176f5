package loader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

const (
	// pipeStopTimeout is how long a stopped follower tries to store what it has taken from its pipe.
	pipeStopTimeout = 8 * time.Second
	// pipeStopCheckTimeout is the part of pipeStopTimeout for the last check for a rollback.
	pipeStopCheckTimeout = 2 * time.Second
	// pipeWaitMilliseconds is how soon the reader of an idle pipe notices a stop.
	pipeWaitMilliseconds = 50
	// pipeBufferBytes is the largest capacity that Linux gives a user's pipe, so that one read empties it.
	pipeBufferBytes = 1 << 20
)

// errPipeStopped means that the copy of a pipe has ended before the pipe did.
var errPipeStopped = errors.New("the command was stopped before the end of the pipe")

// copyPipe copies until the pipe ends or, after one last read, ctx does. It
// never blocks in a read, which could take bytes that nothing would store any more.
func copyPipe(ctx context.Context, output io.Writer, pipe *os.File) error {
	buffer, descriptors := make([]byte, pipeBufferBytes), []unix.PollFd{{Fd: int32(pipe.Fd()), Events: unix.POLLIN}}
	for isStopped := false; !isStopped; {
		isStopped = ctx.Err() != nil
		readyCount, err := unix.Poll(descriptors, pipeWaitMilliseconds)
		length := 0
		if err == nil && readyCount > 0 {
			length, err = pipe.Read(buffer)
		}
		switch {
		case errors.Is(err, unix.EINTR):
			isStopped = false
		case errors.Is(err, io.EOF) && ctx.Err() != nil:
			return errPipeStopped // The same signal may have ended the writer within a line.
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		if _, err := output.Write(buffer[:length]); err != nil {
			return err
		}
	}
	return errPipeStopped
}

// followPipe stores what it has read even after ctx ends, because no later run can read that again.
func (l *Loader) followPipe(ctx context.Context, path string) error {
	file, err := openInput(ctx, path)
	if err != nil {
		return err
	}
	defer file.close()
	storeContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(pipeStopTimeout, cancel) })()
	load := l.newFileLoad(file)
	load.isFollowed = true
	for pollCount, hasFailed := 1, false; ; pollCount++ {
		view, isStopped, err := load.getPipeView(ctx)
		if isLast := isStopped || view.isFinal; err == nil && (isLast || pollCount%rollbackCheckPolls == 0) {
			err = load.maybeRewindPipe(ctx, isLast)
		}
		if err == nil && view.isFinal && file.copyDone != nil {
			err = load.checkLastLineIsComplete(storeContext, view)
		}
		if err == nil {
			err = load.storePipeView(storeContext, view, isStopped)
		}
		if err == nil && !view.isFinal && pollCount%rollbackCheckPolls == 1 && !l.hasSeenTable.Load() {
			load.probeTable(ctx)
		}
		copyDone := file.copyDone
		switch {
		case err != nil && ctx.Err() != nil:
			// The cause is not wrapped, because a canceled context means a clean stop.
			return fmt.Errorf("%s: stopped after reading %d bytes, of which only the first %d are known to be stored: %s",
				file.name, view.size, load.stored.Offset, err.Error())
		case isRestoreConflict(err) || (l.hasSeenTable.Load() && isNotFound(err)): // A restore also removes the table.
			if !hasFailed {
				l.notify("%s: %s; retrying", file.name, err)
			}
			copyDone = nil // A pipe that has ended must not shorten the delay.
		case err != nil:
			return fmt.Errorf("%s: %w", file.name, err)
		case isStopped:
			return ctx.Err()
		case view.isFinal:
			return nil
		}
		hasFailed = err != nil
		select {
		case <-copyDone:
		case <-time.After(pollInterval):
		}
	}
}

// probeTable sets hasSeenTable for a pipe without a record. The end of the pipe cancels its retries.
func (f *fileLoad) probeTable(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copyDone := f.file.copyDone
	go func() {
		select {
		case <-copyDone:
			cancel()
		case <-ctx.Done():
		}
	}()
	_, _ = f.fetchTable(ctx, f.config.Table, nil) // An error recurs with the first record.
}

// checkLastLineIsComplete fails, after it has stored the other lines, if a followed pipe has ended within a line.
// Its writer may have been killed, and a truncated number is valid. A truncated JSON record or quoted CSV field is not,
// and is left to the final pass, which stores no record of a chunk that has a bad one.
func (f *fileLoad) checkLastLineIsComplete(ctx context.Context, view inputView) error {
	if !f.file.isAppendable(view) || f.config.Format == logformat.Parquet {
		return nil
	}
	head, err := f.readHead(ctx, f.file, view)
	if errors.Is(err, errTableUnavailable) {
		return err
	} else if err != nil && (!f.file.endsWithinLine(view) || (head.isJSON() && f.stored.Offset == 0)) {
		return nil //nolint:nilerr // The final pass reports it.
	}
	view.isFinal = false
	return f.catchUpPipe(ctx, view, f.file.endsWithinLine(view) && !head.isJSON())
}

func (f *fileLoad) getPipeView(ctx context.Context) (view inputView, isStopped bool, err error) {
	if f.file.copyDone == nil { // Standard input is a regular file.
		view, err = f.waitForView(ctx, f.file)
		return view, ctx.Err() != nil, err
	}
	if view, _, err = f.file.getView(); errors.Is(err, errPipeStopped) {
		return view, true, nil
	}
	return view, false, err
}

func (f *fileLoad) storePipeView(ctx context.Context, view inputView, isStopped bool) error {
	if !view.isFinal && !isStopped && !f.file.isPlainText(view) {
		return nil
	}
	view.isOpenPipe = !view.isFinal && !isStopped
	return f.catchUpPipe(ctx, view, isStopped)
}

// catchUpPipe is catchUp for a followed pipe. If isStopped is set, an unterminated record is an error.
func (f *fileLoad) catchUpPipe(ctx context.Context, view inputView, isStopped bool) error {
	isLast := view.isFinal || isStopped
	err := f.catchUp(ctx, view)
	if _, isUndecodable := errors.AsType[*decodeError](err); !isLast && (isUndecodable || errors.Is(err, errUnverifiable) || logformat.IsProvisionalError(err)) {
		return nil // The rest of the pipe decides.
	}
	switch {
	case errors.Is(err, errRetracted):
		if isLast {
			f.notify("%s: not loaded: %s", f.file.name, err)
		}
		return nil
	case errors.Is(err, errRetractedPrefix):
		// Unlike a log, a pipe has no next file to continue with.
		return errors.Join(fmt.Errorf("gap: %w; load the later lines without --follow", err), f.storeGap(ctx, f.newGap()))
	case errors.Is(err, errDifferent) && f.stored.Offset > 0:
		return errors.Join(fmt.Errorf("gap: the rest is skipped until it is loaded without --follow: %w", err), f.storeGap(ctx, f.newGap()))
	}
	if err == nil && isStopped && f.hasPartialRecord {
		return errors.Join(errors.New("the last line is unterminated and was not stored, because it may be truncated"), f.listIncompleteLoad(ctx, view))
	}
	return err
}

// listIncompleteLoad makes the check before billing find a pipe whose last line is not stored.
func (f *fileLoad) listIncompleteLoad(ctx context.Context, view inputView) error {
	if f.stored.Offset == 0 && f.file.copyDone != nil {
		return f.listTruncatedPipe(ctx, view)
	} else if f.stored.Offset == 0 {
		return f.listUnterminatedFile(ctx)
	}
	return f.setAttributes(ctx, f.getAttributes(client.LoadIncomplete, false))
}
