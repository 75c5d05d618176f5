package loader

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/ulikunitz/xz/lzma"
)

// The decoders of xz and lzma can return io.EOF before the end of the content. The readers of this file make that an error, or continue.

// xzFooterBytes is the length of a stream footer: a CRC-32, the 6 bytes that it covers, and "YZ".
const xzFooterBytes = 12

var errMissingXZFooter = errors.New("the xz stream footer is missing")

// xzInput reads an xz file, and returns io.EOF only after a stream footer and its padding.
// The decoder takes the end of its input at or within a block header for the end of the stream.
type xzInput struct {
	io.Reader
	// tail has up to xzFooterBytes, and ends with the last byte that is not NUL. nulCount NUL bytes follow it.
	tail     []byte
	nulCount int
}

func (r *xzInput) Read(buffer []byte) (int, error) {
	length, err := r.Reader.Read(buffer)
	data := bytes.TrimRight(buffer[:length], "\x00")
	if len(data) > 0 {
		r.tail = slices.Concat(r.tail, make([]byte, min(r.nulCount, xzFooterBytes)), data[max(0, len(data)-xzFooterBytes):])
		r.tail, r.nulCount = r.tail[max(0, len(r.tail)-xzFooterBytes):], 0
	}
	r.nulCount += length - len(data)
	if errors.Is(err, io.EOF) && !isXZFooter(r.tail) {
		return length, errMissingXZFooter
	}
	return length, err
}

func isXZFooter(data []byte) bool {
	return len(data) == xzFooterBytes && string(data[10:]) == "YZ" && binary.LittleEndian.Uint32(data) == crc32.ChecksumIEEE(data[4:10])
}

// lzmaStreams decodes all concatenated lzma streams of input. The decoder ends after the first.
type lzmaStreams struct {
	input *bufio.Reader
	// stream is nil between two streams.
	stream *lzma.Reader
}

func (r *lzmaStreams) Read(buffer []byte) (int, error) {
	if r.stream == nil {
		if err := r.openStream(); err != nil {
			return 0, err
		}
	}
	length, err := r.stream.Read(buffer)
	if errors.Is(err, io.EOF) {
		r.stream, err = nil, nil
	}
	return length, err
}

// openStream returns io.EOF only if input has no further byte.
func (r *lzmaStreams) openStream() (err error) {
	if _, err := r.input.Peek(1); err != nil {
		return err
	}
	r.stream, err = lzma.NewReader(r.input)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
