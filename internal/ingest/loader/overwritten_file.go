package loader

import (
	"context"
	"errors"
	"slices"
	"syscall"
)

// minRandomByteValues is a number of distinct byte values that guardBytes of random data exceed, and no text does.
const minRandomByteValues = 240

// hasRandomContent reports whether the file begins with neither text nor a known magic number, as after logrotate's shred.
func (in *input) hasRandomContent(view inputView) bool {
	head := make([]byte, guardBytes)
	length, _ := in.file.ReadAt(head, 0) // A read error recurs when the content is read.
	slices.Sort(head[:length])
	return len(slices.Compact(head[:length])) > minRandomByteValues && in.isPlainText(view)
}

// catchUpUnlessShredded is catchUp, except that a rotated file with random content is undecodable.
func (f *follower) catchUpUnlessShredded(ctx context.Context, file *followedFile, view inputView) error {
	wasShredded := file.isShredded
	if file.isShredded = !file.isLive && file.file.hasRandomContent(view); !file.isShredded {
		return file.catchUp(ctx, view)
	}
	if file.wasLive && !wasShredded {
		f.watcher.recordMissedFile() // The open descriptor no longer preserves the unread lines.
	}
	file.source = nil
	file.resetIdentity()
	return &decodeError{errors.New("it consists of random bytes, as after shred")}
}

// isShreddedAndDeleted reports whether the file's content is unreadable only because a rotation has deleted it.
func (f *followedFile) isShreddedAndDeleted() bool {
	return f.isShredded && f.info.Sys().(*syscall.Stat_t).Nlink == 0
}

// maybeDiscardDescription makes a file of the history a new one if it has been overwritten in place, as by cp.
func (f *follower) maybeDiscardDescription(file *followedFile) {
	if file.description != nil && f.history[file.description.distinctiveHash] && !file.describedContent.isUnchanged() {
		file.description, file.loadedView = nil, inputView{}
	}
}
