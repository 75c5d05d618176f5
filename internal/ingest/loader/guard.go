package loader

import (
	"bytes"
	"errors"
	"io"
)

// errRewritten means that bytes which had been read have changed, as after a copytruncate rotation.
var errRewritten = errors.New("the file was truncated or rewritten while it was being read")

// guardBytes is the length of the bytes that are compared to detect a rewrite.
const guardBytes = 4 << 10

// hasBytesAt reports whether the file has expected at offset.
func (in *input) hasBytesAt(expected []byte, offset int64) bool {
	actual := make([]byte, len(expected))
	length, _ := in.file.ReadAt(actual, offset)
	return bytes.Equal(actual[:length], expected)
}

// guardedFile reads an input for as long as the first and last bytes of a view are unchanged.
// Encoded files need it, because their decoded text cannot be compared with the file.
type guardedFile struct {
	*input
	head, tail []byte
	tailOffset int64
	// isTruncated is set if the file was already shorter than the view.
	isTruncated bool
}

func newGuardedFile(in *input, size int64) *guardedFile {
	length := min(guardBytes, size)
	file := &guardedFile{input: in, head: make([]byte, length), tail: make([]byte, length), tailOffset: size - length}
	_, headErr := in.file.ReadAt(file.head, 0)
	_, tailErr := in.file.ReadAt(file.tail, file.tailOffset)
	file.isTruncated = errors.Is(headErr, io.EOF) || errors.Is(tailErr, io.EOF)
	return file
}

func (f *guardedFile) isUnchanged() bool {
	return !f.isTruncated && f.hasBytesAt(f.tail, f.tailOffset) && f.hasBytesAt(f.head, 0)
}

// ReadAt implements io.ReaderAt. The check follows the read, so it also catches a truncation during the read.
func (f *guardedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := f.file.ReadAt(buffer, offset)
	if !f.isUnchanged() {
		return 0, errRewritten
	}
	return length, err
}
