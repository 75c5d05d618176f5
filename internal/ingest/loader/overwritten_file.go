package loader

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"syscall"
)

// minRandomByteValues is a number of distinct byte values that guardBytes of random data exceed, and no text does.
const minRandomByteValues = 240

// shredPatternBytes is the length of the patterns that shred writes between its random passes. It inverts the high bit of some bytes.
const shredPatternBytes = 3

// hasShreddedContent reports whether the file's content begins with random bytes or a repeated pattern, as after logrotate's shred.
func (in *input) hasShreddedContent(view inputView) bool {
	head := make([]byte, guardBytes)
	start, _ := in.findContentStart(view) // A read error recurs when the content is read.
	if _, err := in.file.ReadAt(head, start); err != nil || view.size < start+guardBytes || !in.isPlainText(view) {
		return false
	}
	isPeriodic := slices.EqualFunc(head[shredPatternBytes:], head[:guardBytes-shredPatternBytes], func(a, b byte) bool { return a&0x7f == b&0x7f })
	return (isPeriodic && !bytes.ContainsAny(head, " \t\r\n")) || len(slices.Compact(slices.Sorted(slices.Values(head)))) > minRandomByteValues
}

// catchUpUnlessShredded is catchUp, except that a rotated file that has been shredded is undecodable.
func (f *follower) catchUpUnlessShredded(ctx context.Context, file *followedFile, view inputView) error {
	wasShredded := file.isShredded
	if file.isShredded = !file.isLive && (wasShredded || file.file.hasShreddedContent(view)); !file.isShredded {
		return file.catchUp(ctx, view)
	}
	if file.wasLive && !wasShredded {
		f.watcher.recordMissedFile() // The open descriptor no longer preserves the unread lines.
	}
	file.source = nil
	file.resetIdentity()
	return &decodeError{errors.New("it has been overwritten, as by shred")}
}

// isShreddedAndDeleted reports whether the file's content is unreadable only because a rotation has deleted it.
func (f *followedFile) isShreddedAndDeleted() bool {
	return f.isShredded && f.info.Sys().(*syscall.Stat_t).Nlink == 0
}

// maybeDiscardDescription makes a file of the history a new one if it has been overwritten in place, as by cp.
func (f *follower) maybeDiscardDescription(file *followedFile) {
	if file.description != nil && f.history[file.description.distinctiveHash] && !file.describedContent.isUnchanged() {
		file.discardedDescription, file.description, file.loadedView = file.description, nil, inputView{}
	}
}

// setDescription keeps an overwritten file in the history unless its records are known to be later, because it may have been edited.
// The search for the file of an open load overrules that.
func (f *follower) setDescription(file *followedFile, description *rotatedFile) {
	if file.description = description; file.discardedDescription != nil && description.minTime <= file.discardedDescription.maxTime {
		f.history[description.distinctiveHash] = true
	}
}
