package loader

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/ingest/tempfile"
)

// StandardInput is the path that names standard input.
const StandardInput = "-"

const standardInputName = "standard input"

// isDescriptorName reports whether an input's name is that of a file descriptor, and so says nothing about its content.
func isDescriptorName(name string) bool {
	return name == standardInputName || name == "/dev/stdin" || strings.HasPrefix(name, "/dev/fd/") || strings.HasPrefix(name, "/proc/self/fd/")
}

// IsRereadable reports whether path names a regular file, which unlike a pipe can be loaded twice.
func IsRereadable(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && path != StandardInput && !isDescriptorName(path)
}

// settleTime is how long a file with an unterminated last line must stay unchanged to count as finished,
// if no process has it open for writing. If that is unknown, it is abandonedIdleTime.
const settleTime = 500 * time.Millisecond

// input is an open regular file. A pipe is copied to a temporary one, because
// identifying a file may read its prefix and then have to start again.
type input struct {
	name string
	// path is the result of resolvePath. It is empty for a file descriptor, and for a followed file that has left its log's names.
	path string
	// openedPath is the first value of path. It gives the partition of a file that has left its log's names.
	openedPath string
	file       *os.File
	// id is the inode and the birth time, which tells the file from a later one that reuses the inode. It has no device number,
	// because that varies between mounts. It is empty for a pipe.
	id string
	// birthTime is in Unix nanoseconds, or 0 if it is unknown.
	birthTime int64
	// copyDone is nil unless the input is a pipe. It is closed once copyErr is set.
	copyDone chan struct{}
	copyErr  error
	// released is zero except for a followed pipe. It changes only between passes.
	released releasedText
}

func (in *input) isPipe() bool { return in.copyDone != nil }

func getInode(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func formatFileID(inode uint64, birthTime int64) string {
	return fmt.Sprintf("%d:%d", inode, birthTime)
}

// isAt reports whether path names the file.
func (in *input) isAt(path string) bool {
	info, err := in.file.Stat()
	named, namedErr := os.Stat(path)
	return err == nil && namedErr == nil && os.SameFile(info, named)
}

// isLinked reports whether the file still has a name.
func (in *input) isLinked() bool {
	info, err := in.file.Stat()
	return err == nil && info.Sys().(*syscall.Stat_t).Nlink > 0
}

// inputView is the part of an input that is read in one pass.
type inputView struct {
	size int64
	// start is the offset of the content of a plain file, after any leading NUL bytes.
	start int64
	// isFinal is set if the input does not continue after size, so that an unterminated last record counts.
	isFinal bool
	// isStopped is set for the last pass over a pipe that has not ended.
	isStopped bool
	// guarded is set for a pass that stores records, all of whose reads must see the same content.
	guarded *guardedFile
}

// isLastPass reports whether no later view will have more lines.
func (v inputView) isLastPass() bool { return v.isFinal || v.isStopped }

func newRegularInput(name string, file *os.File, info os.FileInfo) *input {
	created := &input{name: name, file: file, birthTime: getBirthTime(file)}
	if created.id = formatFileID(getInode(info), created.birthTime); !isDescriptorName(name) {
		created.path, _ = resolvePath(name) // Without a working directory, the file belongs to no log.
		created.openedPath = created.path
	}
	return created
}

// openRegularFile returns the file with its current content as a final view. It does not block if path is a named pipe.
func openRegularFile(path string) (*input, inputView, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, inputView{}, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file", path)
	}
	if err != nil {
		return nil, inputView{}, errors.Join(err, file.Close())
	}
	return newRegularInput(path, file, info), inputView{size: info.Size(), isFinal: true}, nil
}

func openInput(ctx context.Context, path string) (*input, error) {
	file, name := os.Stdin, standardInputName
	if path != StandardInput {
		var err error
		if file, err = openForReading(ctx, path); err != nil {
			return nil, err
		}
		name = path
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if info.IsDir() {
		return nil, errors.Join(fmt.Errorf("%s is a directory; name the files in it", name), file.Close())
	}
	if offset, _ := file.Seek(0, io.SeekCurrent); info.Mode().IsRegular() && offset == 0 {
		return newRegularInput(name, file, info), nil
	}
	temporary, err := tempfile.Create()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	in := &input{name: name, file: temporary, copyDone: make(chan struct{})}
	panics.Go(panics.Exit, func() {
		defer close(in.copyDone)
		in.copyErr = errors.Join(copyPipe(ctx, temporary, file), file.Close())
	})
	return in, nil
}

func (in *input) close() { _ = in.file.Close() }

// getView returns the current content. It is final only for a pipe that has ended. It is valid even with errPipeStopped.
func (in *input) getView() (inputView, os.FileInfo, error) {
	var current inputView
	var copyErr error
	select {
	case <-in.copyDone:
		current.isFinal, copyErr = in.copyErr == nil, in.copyErr
	default:
	}
	info, err := in.file.Stat()
	if err != nil {
		return inputView{}, nil, err
	}
	current.size = info.Size()
	return current, info, copyErr
}

// endsWithinLine reports whether view has neither a trailer nor a final line terminator. In UTF-16LE, that ends with a NUL byte.
func (in *input) endsWithinLine(view inputView) bool {
	return view.size > 0 && in.isAppendable(view) && !slices.ContainsFunc([]string{"\n", "\r", "\n\x00", "\r\x00"}, func(terminator string) bool {
		return in.hasBytesAt([]byte(terminator), max(0, view.size-int64(len(terminator))))
	})
}

// hasTextAfter reports whether view may have more than line terminators and padding after offset.
func (in *input) hasTextAfter(view inputView, offset uint64) bool {
	rest, err := in.openText(view, offset)
	if err != nil {
		return !errors.Is(err, io.EOF)
	}
	defer rest.Close()
	buffer := make([]byte, guardBytes)
	length, isAtEnd, err := readAvailable(rest, buffer)
	return err != nil || !isAtEnd || len(bytes.Trim(buffer[:length], "\r\n\x00")) > 0
}

// waitForView returns the content of an input that is not followed. It is final
// unless the last line may be unterminated and a writer may continue it.
func (l *Loader) waitForView(ctx context.Context, in *input) (inputView, error) {
	if in.isPipe() {
		select {
		case <-in.copyDone:
		case <-ctx.Done():
			return inputView{}, ctx.Err()
		}
	}
	current, info, err := in.getView()
	if err != nil || current.isFinal {
		return current, err
	}
	var lastByte [1]byte
	if _, err := in.file.ReadAt(lastByte[:], max(0, current.size-1)); err != nil || (lastByte[0] == '\n' && in.isPlainText(current)) {
		return inputView{size: current.size, isFinal: true}, nil
	}
	current.isFinal, err = l.waitUntilSettled(ctx, in, current, info.ModTime())
	return current, err
}

// waitUntilSettled reports whether the file is finished at view.
func (l *Loader) waitUntilSettled(ctx context.Context, in *input, view inputView, modifiedTime time.Time) (bool, error) {
	idleTime := settleTime
	if in.isAppendable(view) && l.getTime().Sub(modifiedTime) < abandonedIdleTime && l.detectWriter(in.file) == writerUnknown {
		idleTime = abandonedIdleTime
		l.notify("%s: the last line may be unterminated; waiting until the file has been unchanged for %s", in.name, idleTime)
	}
	for remaining := min(idleTime, idleTime-l.getTime().Sub(modifiedTime)); ; remaining -= settleTime {
		if err := clock.Sleep(ctx, min(settleTime, remaining)); err != nil {
			return false, err
		}
		// The size is read last, because a writer may append and close the file at any time.
		hasWriter := remaining <= settleTime && l.detectWriter(in.file) == writerPresent
		later, _, err := in.getView()
		if isChanged := later.size != view.size; err != nil || isChanged || remaining <= settleTime {
			return !isChanged && !hasWriter, err
		}
	}
}
