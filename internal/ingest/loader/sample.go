package loader

import (
	"errors"
	"io"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

const (
	// sampleWindowRecords is the number of consecutive records in a window.
	sampleWindowRecords = 4
	// minSampleBytes is the size below which a record or a window says nothing about its file.
	minSampleBytes = 16
)

// contentByteCounts is 0 for the bytes that change when a file is saved with other delimiters, quotes or line terminators, and 1 for the others.
var contentByteCounts = func() (counts [256]int) {
	for index := range counts {
		if !slices.Contains([]byte("\x00\t\r\n \",;|[]"), byte(index)) {
			counts[index] = 1
		}
	}
	return counts
}()

// sample recognizes a loaded file by all of its records, whichever of them were edited. The hash functions are part of the stored format.
type sample struct {
	seed uint64
	// records recognizes a sorted or filtered copy. windows recognizes any run of common records, which unrelated files lack.
	records, windows sketch
	// length is the offset in the content up to which the records have been added.
	length uint64
	// lastHashes and lastSizes describe the last records, the newest last. A size is 0 if there is no such record.
	lastHashes [sampleWindowRecords]uint64
	lastSizes  [sampleWindowRecords]int
	buffer     []byte
}

// newSample returns the sample of the stored part of load. It is empty and has length 0 if an earlier release stored that.
func (l *Loader) newSample(load client.Load) *sample {
	if load.Offset == 0 {
		load.Tags = nil // They describe an earlier version of the file.
	}
	created := &sample{seed: xxh3.HashString(l.hashWithSource(nil)), records: newSketch("R", load.Tags), windows: newSketch("W", load.Tags)}
	if len(created.listTags()) > 0 {
		created.length = load.Offset
	}
	return created
}

// removeSeparators returns the content bytes of text, in buffer if that is large enough.
func removeSeparators(buffer, text []byte) []byte {
	content, size := slices.Grow(buffer[:0], len(text))[:len(text)], 0
	for _, character := range text {
		content[size] = character
		size += contentByteCounts[character]
	}
	return content[:size]
}

func (s *sample) addRecord(record []byte) {
	s.buffer = removeSeparators(s.buffer, record)
	content, size := s.buffer, len(s.buffer)
	if size == 0 || content[0] == '#' { // Unrelated logs have the same comments.
		return
	}
	copy(s.lastHashes[:], s.lastHashes[1:])
	copy(s.lastSizes[:], s.lastSizes[1:])
	hash := xxh3.HashSeed(content, s.seed)
	s.lastHashes[sampleWindowRecords-1], s.lastSizes[sampleWindowRecords-1] = hash, size
	if size >= minSampleBytes {
		s.records.addHash(hash)
	}
	windowHash, windowSize := uint64(0), 0
	for index := range sampleWindowRecords {
		windowHash, windowSize = bits.RotateLeft64(windowHash, 13)+s.lastHashes[index], windowSize+s.lastSizes[index]
	}
	if s.lastSizes[0] > 0 && windowSize >= minSampleBytes {
		s.windows.addHash(windowHash)
	}
}

// isRepetitive reports whether equal records are so common in the file that unrelated files may share some by chance.
func (s *sample) isRepetitive() bool { return len(s.records.entries)-len(s.records.listTags()) >= 2 }

// hasDistinctiveRecords reports whether a few common windows prove a relation.
func (s *sample) hasDistinctiveRecords() bool { return len(s.records.entries) > 0 && !s.isRepetitive() }

// listTags returns the tags to store with the file's load.
func (s *sample) listTags() []string {
	if s.isRepetitive() {
		return s.windows.listTags()
	}
	return slices.Concat(s.records.listTags(), s.windows.listTags())
}

func (s *sample) listProbes() []string {
	return slices.Concat(s.records.listTags(), s.windows.listProbes())
}

// sharesWindows reports whether the file and load have runs of records in common.
func (s *sample) sharesWindows(load client.Load) bool {
	sharedCount, _ := s.windows.compareWith(load.Tags)
	return sharedCount >= sketchSize-2 || (sharedCount >= 2 && s.hasDistinctiveRecords())
}

// sharesMostRecords reports whether the file has most of the records of load, or load most of the file's, in any order.
func (s *sample) sharesMostRecords(load client.Load) bool {
	_, isContained := s.records.compareWith(load.Tags)
	return isContained && s.hasDistinctiveRecords()
}

// sampleText adds the records in view that f.sample lacks. It reads a compressed file up to its checksum,
// so a corrupt one stores nothing. The pass that stores the records reports every other fault of the content.
func (f *fileLoad) sampleText(view inputView) error {
	if view.start = f.head.start; f.head.parser == nil || view == f.sampledView {
		return f.sampleErr
	}
	f.sampledView = view
	content, err := f.file.openText(view, f.sample.length)
	if errors.Is(err, io.EOF) {
		return errRewritten
	} else if err != nil {
		return err
	}
	defer content.Close()
	bufferBytes := int64(headBytes)
	if section, isPlain := content.(plainReader); isPlain {
		bufferBytes = min(bufferBytes, section.Size()+1)
	}
	return f.sample.readRecords(content, make([]byte, bufferBytes), f.head.parser, view.isFinal)
}

func (s *sample) readRecords(content io.Reader, buffer []byte, parser *logformat.Parser, isFinal bool) error {
	for pendingBytes := 0; ; {
		length, isAtEnd, err := readAvailable(content, buffer[pendingBytes:])
		if err != nil {
			return err
		}
		data, offset := buffer[:pendingBytes+length], 0
		if s.length == 0 {
			offset = min(len(data), parser.GetHeaderLength())
		}
		for end := -1; end != 0; offset += end {
			end = parser.FindRecordEnd(data[offset:], isAtEnd && isFinal)
			s.addRecord(data[offset : offset+end])
		}
		if offset == 0 && !isAtEnd {
			offset = len(data) // This is padding, or a record over the limit.
		}
		if s.length += uint64(offset); isAtEnd {
			return nil
		}
		pendingBytes = copy(buffer, data[offset:])
	}
}
