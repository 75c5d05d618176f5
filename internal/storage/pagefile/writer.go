package pagefile

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// runBytes is how much of a section is buffered and then written in one piece. It
// keeps neighbouring pages adjacent in the file when several sections are written at once.
const runBytes = 512 << 10

// Writer streams a file to an io.Writer. It is safe for concurrent use. After the
// first error it discards its input, so encoders need not check each page.
type Writer struct {
	header []byte
	fileID uint64
	// minRunBytes is runBytes, unless SkipBuffering was called.
	minRunBytes int

	mu       sync.Mutex
	output   io.Writer
	offset   int64
	sections []*SectionWriter
	// spareRun is the largest buffer that a section has released, which saves the next one from growing its own.
	spareRun []byte
	err      error
}

// NewWriter starts a file with header, whose length must be a multiple of 8.
func NewWriter(output io.Writer, header []byte) *Writer {
	if len(header)%alignment != 0 {
		panic(fmt.Sprintf("pagefile: header length %d is not a multiple of %d", len(header), alignment))
	}
	w := &Writer{header: header, fileID: rand.Uint64(), minRunBytes: runBytes, output: output}
	w.writeLocked(header)
	return w
}

// SkipBuffering makes w pass on each page at once, which saves a growing buffer per section if the output is memory. It must precede all pages.
func (w *Writer) SkipBuffering() { w.minRunBytes = 0 }

// Encode returns the file that fill writes.
func Encode(header []byte, fill func(*Writer) error) ([]byte, error) {
	var buffer bytes.Buffer
	w := NewWriter(&buffer, header)
	if err := fill(w); err != nil {
		return nil, err
	}
	if err := w.Finish(); err != nil {
		return nil, err
	}
	return cloneAligned(buffer.Bytes()), nil
}

// SectionWriter adds pages to one section. One goroutine uses it at a time.
type SectionWriter struct {
	writer    *Writer
	tag       Tag
	byteCount int
	pages     []blockReference
	// run holds pages[writtenCount:], padded.
	run          []byte
	writtenCount int
}

// AddSection starts a section. No other section may have the same tag.
func (w *Writer) AddSection(tag Tag) *SectionWriter {
	section := &SectionWriter{writer: w, tag: tag}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sections, section.run, w.spareRun = append(w.sections, section), w.spareRun, nil
	return section
}

// WriteSection adds a section whose only page is data.
func (w *Writer) WriteSection(tag Tag, data []byte) {
	section := w.AddSection(tag)
	section.AddPage(data)
	section.Flush()
}

// AddPage appends a copy of data, and returns its index in the section.
func (s *SectionWriter) AddPage(data []byte) (pageIndex int) {
	if len(data) > math.MaxUint32-alignment {
		panic(fmt.Sprintf("pagefile: page size %d does not fit 32 bits", len(data)))
	}
	s.byteCount += len(data)
	s.pages = append(s.pages, blockReference{size: uint32(len(data))})
	if s.run = appendPadded(s.run, data); len(s.run) >= s.writer.minRunBytes {
		s.writeRun()
	}
	return len(s.pages) - 1
}

// Flush writes the buffered pages and releases the buffer. Finish calls it for every section.
func (s *SectionWriter) Flush() {
	s.writeRun()
	w := s.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	if cap(s.run) > cap(w.spareRun) {
		w.spareRun = s.run
	}
	s.run = nil
}

func (s *SectionWriter) writeRun() {
	s.writer.writeBlocks(s.run, s.pages[s.writtenCount:])
	s.run, s.writtenCount = s.run[:0], len(s.pages)
}

func appendPadded(buffer, data []byte) []byte {
	return append(append(buffer, data...), make([]byte, addPadding(len(data))-len(data))...)
}

// writeBlocks writes run, which holds blocks of the given sizes, and completes their references.
func (w *Writer) writeBlocks(run []byte, blocks []blockReference) {
	var offset int64
	func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		offset = w.offset
		w.writeLocked(run)
	}()
	for index := range blocks {
		block := &blocks[index]
		block.offset, block.checksum = offset, computeBlockChecksum(w.fileID, offset, run[:block.getPaddedSize()])
		offset, run = block.getEnd(), run[block.getPaddedSize():]
	}
}

// writeMetadata writes a page index or the directory, which need no padding.
func (w *Writer) writeMetadata(data []byte) blockReference {
	blocks := []blockReference{{size: uint32(len(data))}}
	w.writeBlocks(data, blocks)
	return blocks[0]
}

func (w *Writer) writeLocked(data []byte) {
	if w.err == nil && len(data) > 0 {
		_, w.err = w.output.Write(data)
	}
	w.offset += int64(len(data))
}

// Err returns the first error of the output, so that a long encoding can stop early.
func (w *Writer) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// Finish completes the file. All other calls on w and its sections must have returned.
func (w *Writer) Finish() error {
	slices.SortFunc(w.sections, func(a, b *SectionWriter) int { return cmp.Compare(a.tag, b.tag) })
	var directory []byte
	for index, section := range w.sections {
		if index > 0 && w.sections[index-1].tag == section.tag {
			return fmt.Errorf("two sections have the tag %#x", section.tag)
		}
		section.Flush()
		entry := directoryEntry{tag: section.tag, byteCount: section.byteCount, pageCount: len(section.pages), root: section.writeRoot()}
		directory = entry.appendTo(directory)
	}
	w.writeLocked(trailer{fileID: w.fileID, directory: w.writeMetadata(directory)}.encode(w.header))
	return w.err
}

func (s *SectionWriter) writeRoot() blockReference {
	if len(s.pages) == 1 {
		return s.pages[0]
	}
	pageIndex := make([]byte, 0, len(s.pages)*referenceBytes)
	for _, page := range s.pages {
		pageIndex = page.appendTo(pageIndex)
	}
	return s.writer.writeMetadata(pageIndex)
}
