package loader

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// StandardInput is the path that names standard input.
const StandardInput = "-"

// settleTime is how long a file with an unterminated last line must stay unchanged to count as finished.
const settleTime = 500 * time.Millisecond

// input is an open regular file. A pipe is copied to a temporary one, because
// identifying a file may read its prefix and then have to start again.
type input struct {
	name string
	file *os.File
	// copyDone is nil unless the input is a pipe. It is closed once copyErr is set.
	copyDone chan struct{}
	copyErr  error
}

// view is the part of an input that is read in one pass.
type view struct {
	size int64
	// isFinal is set if the input does not continue after size, so that an unterminated last record counts.
	isFinal bool
	// guarded is set for a pass that stores records, all of whose reads must see the same content.
	guarded *guardedFile
}

func openInput(ctx context.Context, path string) (*input, error) {
	file, name := os.Stdin, "standard input"
	if path != StandardInput {
		var err error
		if file, err = os.Open(path); err != nil {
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
		return &input{name: name, file: file}, nil
	}
	temporary, err := createTemporaryFile()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	in := &input{name: name, file: temporary, copyDone: make(chan struct{})}
	stopClose := context.AfterFunc(ctx, func() { _ = file.Close() })
	go func() {
		defer close(in.copyDone)
		_, in.copyErr = io.Copy(temporary, file)
		if stopClose() {
			_ = file.Close()
		}
	}()
	return in, nil
}

// createTemporaryFile returns a file without a name, which even a killed process does not leave behind.
func createTemporaryFile() (*os.File, error) {
	file, err := os.CreateTemp("", "shardstat-ingest-")
	if err != nil {
		return nil, fmt.Errorf("create a temporary file in $TMPDIR: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (in *input) close() { _ = in.file.Close() }

// getView returns the current content. It is final only for a pipe that has ended.
func (in *input) getView() (view, os.FileInfo, error) {
	var current view
	select {
	case <-in.copyDone:
		if in.copyErr != nil {
			return view{}, nil, in.copyErr
		}
		current.isFinal = true
	default:
	}
	info, err := in.file.Stat()
	if err != nil {
		return view{}, nil, err
	}
	current.size = info.Size()
	return current, info, nil
}

// waitForView returns the content of an input that is not followed. It is final
// unless the last line may be unterminated and the file is seen to grow.
func (in *input) waitForView(ctx context.Context) (view, error) {
	if in.copyDone != nil {
		select {
		case <-in.copyDone:
		case <-ctx.Done():
			return view{}, ctx.Err()
		}
	}
	current, info, err := in.getView()
	if err != nil || current.isFinal {
		return current, err
	}
	var lastByte [1]byte
	if _, err := in.file.ReadAt(lastByte[:], max(0, current.size-1)); err != nil || (lastByte[0] == '\n' && in.isPlainText(current)) {
		return view{size: current.size, isFinal: true}, nil
	}
	if err := clock.Sleep(ctx, min(settleTime, settleTime-time.Since(info.ModTime()))); err != nil {
		return view{}, err
	}
	later, _, err := in.getView()
	current.isFinal = later.size == current.size
	return current, err
}

// encoding is what lies between a file's bytes and its text.
type encoding int

const (
	plainEncoding encoding = iota
	gzipEncoding
	zstdEncoding
	utf16Encoding
	parquetEncoding
)

const magicLength = 4

func detectEncoding(magic []byte) encoding {
	switch compression := logformat.DetectCompression(magic); {
	case compression == "gzip":
		return gzipEncoding
	case compression == "zstd":
		return zstdEncoding
	case bytes.HasPrefix(magic, []byte("\xff\xfe")), bytes.HasPrefix(magic, []byte("\xfe\xff")):
		return utf16Encoding
	case string(magic) == "PAR1":
		return parquetEncoding
	}
	return plainEncoding
}

// getEncoding reads no byte beyond view, so that its result does not change while the file grows.
func (in *input) getEncoding(view view) encoding {
	var magic [magicLength]byte
	length, _ := in.file.ReadAt(magic[:min(magicLength, view.size)], 0) // A read error recurs when the content is read.
	return detectEncoding(magic[:length])
}

func (in *input) isPlainText(view view) bool { return in.getEncoding(view) == plainEncoding }

// openText returns the uncompressed UTF-8 content of view from offset on.
func (in *input) openText(view view, offset uint64) (io.ReadCloser, error) {
	encoding := in.getEncoding(view)
	if encoding == plainEncoding {
		return plainReader{io.NewSectionReader(in.file, int64(offset), max(0, view.size-int64(offset)))}, nil
	}
	var file io.ReaderAt = in.file
	if view.guarded != nil {
		file = view.guarded
	}
	reader, err := newDecoder(bufio.NewReaderSize(io.NewSectionReader(file, 0, view.size), 256<<10), encoding)
	if err != nil {
		return nil, wrapDecodeError(err)
	}
	reader = &decodingReader{reader}
	if _, err := io.CopyN(io.Discard, reader, int64(offset)); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return reader, nil
}

// plainReader reads a file that is not encoded, and so may change while it is read.
type plainReader struct{ *io.SectionReader }

func (plainReader) Close() error { return nil }

func newDecoder(reader io.Reader, encoding encoding) (io.ReadCloser, error) {
	switch encoding {
	case gzipEncoding:
		return gzip.NewReader(reader)
	case zstdEncoding:
		decoder, err := zstd.NewReader(reader)
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	case utf16Encoding:
		reader = unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().Reader(reader)
	}
	return io.NopCloser(reader), nil
}

// decodeError means that a compressed file is corrupt, or not completely written.
// It does not unwrap: io.ErrUnexpectedEOF would pass for the end of the content.
type decodeError struct{ cause error }

func (e *decodeError) Error() string {
	return "the compressed data is truncated or corrupt: " + e.cause.Error()
}

func wrapDecodeError(cause error) error {
	if errors.Is(cause, errRewritten) {
		return cause
	}
	return &decodeError{cause}
}

type decodingReader struct{ io.ReadCloser }

func (r *decodingReader) Read(buffer []byte) (int, error) {
	length, err := r.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = wrapDecodeError(err)
	}
	return length, err
}

// readAvailable fills buffer from reader, and reports whether the content ended first.
func readAvailable(reader io.Reader, buffer []byte) (length int, isAtEnd bool, err error) {
	length, err = io.ReadFull(reader, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return length, true, nil
	}
	return length, false, err
}
