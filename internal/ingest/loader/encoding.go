package loader

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"encoding/binary"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz"
	"golang.org/x/sys/unix"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// encoding is what lies between a file's bytes and its text.
type encoding int

const (
	plainEncoding encoding = iota
	gzipEncoding
	zstdEncoding
	xzEncoding
	lzmaEncoding
	bzip2Encoding
	lz4Encoding
	utf16Encoding
	parquetEncoding
)

// magicLength is the length of the longest magic number.
const magicLength = 10

type magicNumber struct {
	prefix   string
	encoding encoding
}

// magicNumbers omits that of bzip2, and those of zstd's skippable frames, which logformat.DetectCompression knows.
var magicNumbers = []magicNumber{
	{"\x1f\x8b", gzipEncoding}, {"\x28\xb5\x2f\xfd", zstdEncoding}, {"\xfd7zXZ\x00", xzEncoding}, {"\x5d\x00\x00", lzmaEncoding},
	{"\x04\x22\x4d\x18", lz4Encoding}, {"\xff\xfe", utf16Encoding}, {"\xfe\xff", utf16Encoding}, {parquetMagic, parquetEncoding},
}

// isBzip2 includes the magic number of the first block or of the end of the stream, because a text may well begin with "BZh".
func isBzip2(magic []byte) bool {
	return len(magic) == magicLength && bytes.HasPrefix(magic, []byte("BZh")) &&
		(string(magic[4:]) == "1AY&SY" || string(magic[4:]) == "\x17\x72\x45\x38\x50\x90")
}

func detectEncoding(magic []byte) encoding {
	if logformat.DetectCompression(magic) == "zstd" {
		return zstdEncoding
	} else if isBzip2(magic) {
		return bzip2Encoding
	}
	for _, known := range magicNumbers {
		if bytes.HasPrefix(magic, []byte(known.prefix)) {
			return known.encoding
		}
	}
	return plainEncoding
}

// getEncoding reads no byte beyond view, so that its result does not change while the file grows.
func (in *input) getEncoding(view inputView) encoding {
	var magic [magicLength]byte
	length, _ := in.file.ReadAt(magic[:min(magicLength, view.size)], 0) // A read error recurs when the content is read.
	return detectEncoding(magic[:length])
}

func (in *input) isPlainText(view inputView) bool { return in.getEncoding(view) == plainEncoding }

// isAppendable reports whether the file has no trailer that tells if it is complete.
func (in *input) isAppendable(view inputView) bool {
	encoding := in.getEncoding(view)
	return encoding == plainEncoding || encoding == utf16Encoding
}

func (in *input) isCompressed(view inputView) bool {
	return !in.isAppendable(view) && in.getEncoding(view) != parquetEncoding
}

// verifyChecksum decodes all of a compressed file, so that a corrupt one stores nothing.
func (in *input) verifyChecksum(view inputView) error {
	if !in.isCompressed(view) {
		return nil
	}
	content, err := in.openText(view, 0)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.Copy(io.Discard, content)
	return err
}

// declaresTextLength reports whether the size of view, or the length that its compression format records, is length. It decodes nothing.
func (in *input) declaresTextLength(view inputView, length uint64) bool {
	switch in.getEncoding(view) {
	case gzipEncoding:
		return in.hasBytesAt(binary.LittleEndian.AppendUint32(nil, uint32(length)), view.size-4)
	case zstdEncoding:
		var header zstd.Header
		data := make([]byte, zstd.HeaderMaxSize)
		count, _ := in.file.ReadAt(data, 0)
		return header.Decode(data[:count]) == nil && header.HasFCS && header.FrameContentSize == length
	case plainEncoding:
		return uint64(view.size-view.start) == length
	}
	return false
}

// openText returns the uncompressed UTF-8 content of view from offset on.
func (in *input) openText(view inputView, offset uint64) (io.ReadCloser, error) {
	content, _, err := in.openTextAfterPadding(view, offset)
	return content, err
}

// openTextAfterPadding is openText that also returns the number of leading NUL bytes, which are not content.
func (in *input) openTextAfterPadding(view inputView, offset uint64) (_ io.ReadCloser, paddingBytes int64, err error) {
	encoding := in.getEncoding(view)
	if encoding == plainEncoding {
		start := view.start + int64(offset)
		return plainReader{io.NewSectionReader(unreleasedReader{in}, start, max(0, view.size-start))}, view.start, nil
	}
	var file io.ReaderAt = in.file
	if view.guarded != nil {
		file = view.guarded
	}
	reader, err := newTextDecoder(bufio.NewReaderSize(io.NewSectionReader(file, 0, view.size), 256<<10), encoding)
	if err != nil {
		return nil, 0, wrapDecodeError(err)
	}
	text := bufio.NewReaderSize(&decodingReader{reader}, paddingBufferBytes)
	if paddingBytes, err = skipPadding(text); err == nil {
		_, err = io.CopyN(io.Discard, text, int64(offset))
	}
	if err != nil {
		return nil, 0, errors.Join(err, reader.Close())
	}
	return readCloser{text, reader}, paddingBytes, nil
}

const paddingBufferBytes = 256 << 10

// skipPadding consumes leading NUL bytes. A server that does not open its log for appending keeps
// its offset when copytruncate empties the file, and so leaves a hole as long as the old content.
func skipPadding(content *bufio.Reader) (length int64, err error) {
	for {
		data, err := content.Peek(1)
		if err != nil && !errors.Is(err, io.EOF) {
			return length, err
		} else if len(data) == 0 || data[0] != 0 {
			return length, nil
		}
		data, _ = content.Peek(content.Buffered())
		skipped, _ := content.Discard(len(data) - len(bytes.TrimLeft(data, "\x00")))
		length += int64(skipped)
	}
}

// findContentStart returns the value for view.start.
func (in *input) findContentStart(view inputView) (int64, error) {
	if !in.isPlainText(view) {
		return 0, nil
	}
	holeBytes := in.measureLeadingHole(view)
	paddingBytes, err := skipPadding(bufio.NewReaderSize(io.NewSectionReader(in.file, holeBytes, view.size-holeBytes), paddingBufferBytes))
	return holeBytes + paddingBytes, err
}

// measureLeadingHole returns the number of leading bytes of view that have no disk blocks, or 0 if that is unknown.
func (in *input) measureLeadingHole(view inputView) int64 {
	if in.isPipe() || !in.hasBytesAt([]byte{0}, 0) { // A seek would move the offset at which the copy of a pipe is written.
		return 0
	}
	dataOffset, err := in.file.Seek(0, unix.SEEK_DATA)
	if err != nil {
		return 0
	}
	return min(dataOffset, view.size)
}

// plainReader reads a file that is not encoded, and so may change while it is read.
type plainReader struct{ *io.SectionReader }

func (plainReader) Close() error { return nil }

// newTextDecoder is newDecoder that also decodes the UTF-16 content of a compressed file.
func newTextDecoder(reader io.Reader, encoding encoding) (io.ReadCloser, error) {
	decoder, err := newDecoder(reader, encoding)
	if err != nil {
		return nil, err
	}
	content := bufio.NewReader(decoder)
	magic, err := content.Peek(magicLength)
	if err != nil && !errors.Is(err, io.EOF) {
		_ = decoder.Close() // It repeats err.
		return nil, err
	}
	if detectEncoding(magic) == utf16Encoding {
		return readCloser{newUTF16Decoder(content), decoder}, nil
	}
	return readCloser{content, decoder}, nil
}

type readCloser struct {
	io.Reader
	io.Closer
}

func newUTF16Decoder(reader io.Reader) io.Reader {
	return unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().Reader(reader)
}

func newDecoder(reader io.Reader, encoding encoding) (_ io.ReadCloser, err error) {
	switch encoding {
	case gzipEncoding:
		return gzip.NewReader(reader)
	case zstdEncoding:
		decoder, err := zstd.NewReader(reader)
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	case xzEncoding:
		reader, err = xz.NewReader(bufio.NewReader(&xzInput{Reader: reader}))
	case lzmaEncoding:
		reader = &lzmaStreams{input: bufio.NewReader(reader)}
	case bzip2Encoding:
		reader = bzip2.NewReader(reader)
	case lz4Encoding:
		reader = lz4.NewReader(reader)
	case utf16Encoding:
		reader = newUTF16Decoder(reader)
	}
	return io.NopCloser(reader), err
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
