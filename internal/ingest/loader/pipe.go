package loader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/panics"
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
		view, err := load.getPipeView(ctx)
		if err == nil && (view.isLastPass() || pollCount%rollbackCheckPolls == 0) {
			err = load.maybeRewindPipe(ctx, view.isLastPass())
		}
		if err == nil {
			err = load.pollPipe(ctx, storeContext, view)
		}
		copyDone := file.copyDone
		switch {
		case err != nil && ctx.Err() != nil:
			// The cause is not wrapped, because a canceled context means a clean stop.
			return fmt.Errorf("%s: stopped after reading %d bytes, of which only the first %d are known to be stored: %s",
				file.name, view.size, load.stored.Offset, err.Error())
		case isRestoreConflict(err) || isQueryOutage(err) || (l.hasSeenTable.Load() && isNotFound(err)): // A restore also removes the table.
			if !hasFailed {
				l.notify("%s: %s; retrying", file.name, err)
			}
			copyDone = nil // A pipe that has ended must not shorten the delay.
		case err != nil:
			return fmt.Errorf("%s: %w", file.name, err)
		case view.isStopped:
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

func (f *fileLoad) getPipeView(ctx context.Context) (view inputView, err error) {
	if !f.file.isPipe() { // Standard input is a regular file.
		view, err = f.waitForView(ctx, f.file)
		view.isStopped = ctx.Err() != nil
		return view, err
	}
	if view, _, err = f.file.getView(); errors.Is(err, errPipeStopped) {
		view.isStopped, err = true, nil
	}
	return view, err
}

// pollPipe stores view until storeContext ends. An empty pipe waits for the cluster only until it ends or ctx does.
func (f *fileLoad) pollPipe(ctx, storeContext context.Context, view inputView) error {
	f.isPipeOpen = f.file.isPipe() && !view.isLastPass()
	if view.size == 0 && !view.isLastPass() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		panics.Go(panics.Exit, func() {
			select {
			case <-f.file.copyDone:
				cancel()
			case <-ctx.Done():
			}
		})
		_ = f.maybeStartPipe(ctx) // An error recurs with the first record.
		_ = f.renewLease(ctx)
		return nil
	}
	if view.size > 0 {
		if err := f.maybeStartPipe(storeContext); err != nil {
			return err
		}
	}
	if f.lease.renewedAt.IsZero() && view.size > 0 {
		if err := f.renewLease(storeContext); err != nil {
			return err
		}
	}
	err := f.storePipe(storeContext, view)
	// These errors have listed the unstored lines themselves.
	isListed := IsRefusal(err) || errors.Is(err, errUnterminatedPipe) || isBadInput(err) || isUndecodable(err)
	if isListed || (err == nil && (view.isLastPass() || f.holdsLease())) {
		err = errors.Join(err, f.clearPlaceholder(storeContext))
	}
	if err != nil || view.isLastPass() {
		return err
	}
	if err := f.maybeReleaseText(view); err != nil {
		return err
	}
	return f.renewLease(storeContext)
}

func (f *fileLoad) storePipe(ctx context.Context, view inputView) error {
	switch {
	case view.isFinal && f.file.isPipe():
		return f.storeEndedPipe(ctx, view)
	case !view.isLastPass() && !f.file.isPlainText(view):
		return nil
	}
	return f.catchUpPipe(ctx, view)
}

// findSourceNewestTime sets f.sourceNewestTime. It widens its search from the present back, because a source may have very many loads.
func (f *fileLoad) findSourceNewestTime(ctx context.Context) error {
	newest, now := int64(math.MinInt64), f.getTime().UnixMicro()
	for age := time.Minute.Microseconds(); newest == math.MinInt64 && age < 16*now; age *= 16 {
		loads, err := f.config.Cluster.FindLoadsInRange(ctx, f.config.Table, formatLabel(f.config.Source), client.TimeRange{Oldest: now - age, Newest: math.MaxInt64})
		if isMissingTable(err) && !f.hasSeenTable.Load() {
			break
		} else if err != nil {
			return err
		}
		f.hasSeenTable.Store(true)
		for _, load := range loads {
			if load.Times != nil && *load.Times != client.UnboundedTimes {
				newest = max(newest, load.Times.Newest)
			} else if load.NewestRecordTime != nil && load.NewestRecordTime.UnixMicro() >= now-age {
				newest = max(newest, load.NewestRecordTime.UnixMicro())
			}
		}
	}
	f.sourceNewestTime = &newest
	return nil
}

// hasPassedSource reports whether the current pass of a followed pipe counts as a followed log's. Its writer may repeat lines
// that an earlier pipe has stored, as a restarted tail -F or Kafka consumer does, but none of those is newer than the source was.
func (f *fileLoad) hasPassedSource() bool {
	return f.sourceNewestTime != nil && f.expected.times != (client.TimeRange{}) && f.expected.times.Oldest > *f.sourceNewestTime
}

func (f *fileLoad) beginsAfterSource() bool {
	return f.sourceNewestTime != nil && f.head.firstTime != 0 && f.head.firstTime > *f.sourceNewestTime
}

// storeEndedPipe stores a pipe that has ended. Its writer may have been killed within a line, and a truncated number is valid. So an
// unterminated last line is an error, after the other lines are stored. A truncated JSON record, quoted CSV field or archive is invalid anyway.
func (f *fileLoad) storeEndedPipe(ctx context.Context, view inputView) error {
	if !f.file.isAppendable(view) || f.config.Format == logformat.Parquet || f.config.AcceptsUnterminatedPipe {
		return f.catchUpPipe(ctx, view)
	}
	parsed, err := f.readHead(ctx, f.file, view)
	if errors.Is(err, errTableUnavailable) {
		return err
	}
	isJSON := parsed.parser != nil && parsed.parser.IsJSON()
	switch isTruncated := f.file.endsWithinLine(view) && !isJSON; {
	case isTruncated && f.config.OnConflict == Replace:
		return errUnterminatedPipe
	case isTruncated:
		view.isFinal, view.isStopped = false, true
	case f.isFollowed && (err == nil || f.stored.Offset > 0):
		// The final pass stores no record of a chunk that has a bad one, so the complete records go first.
		if err := f.catchUpPipe(ctx, inputView{size: view.size}); err != nil {
			return err
		}
	}
	return f.catchUpPipe(ctx, view)
}

var errUnterminatedPipe = errors.New("the last line is unterminated and was not stored, because it may be truncated; " +
	"if the writer has finished, run it again with --accept-unterminated")

// catchUpPipe is catchUp for a pipe. Nothing can read a pipe again, so it lists whatever it leaves out.
func (f *fileLoad) catchUpPipe(ctx context.Context, view inputView) error {
	err := f.catchUpWithReplacedLoad(ctx, view)
	switch {
	case !view.isLastPass() && (isUndecodable(err) || errors.Is(err, errMayGrow) || logformat.IsProvisionalError(err)):
		return nil // The rest of the pipe decides.
	case errors.Is(err, errRetracted) && f.isFollowed:
		if view.isLastPass() {
			f.notify("%s: not loaded: %s", f.file.name, err)
		}
		return nil
	case IsRefusal(err) && f.config.OnConflict != Replace:
		_, listErr := f.listSkippedFile(ctx, f.file, view, f.head.fingerprint, f.log)
		if listErr == nil {
			listErr = f.closeRefusedPipe(ctx)
		}
		return errors.Join(fmt.Errorf("gap: %w", err), listErr)
	case err != nil || !view.isStopped || !f.hasPartialRecord:
		return err
	case f.stored.Offset == 0:
		return errors.Join(errUnterminatedPipe, f.listFragment(ctx, view))
	}
	return errors.Join(errUnterminatedPipe, f.markIncomplete(ctx))
}
