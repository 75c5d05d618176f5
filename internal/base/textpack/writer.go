package textpack

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

const (
	// A chunk ends at the first bucket after either limit. It is long enough to pay for training
	// its table, and short enough to buffer. Sorted neighbours are similar, so local tables also compress better.
	maxChunkTexts       = 1 << 16
	maxChunkSuffixBytes = 4 << 20
	// minCompressedBytes is the size of the suffixes below which training costs more than encoding all of them.
	minCompressedBytes = 128 << 10
	// maxMeanPageBytes keeps a read of one text cheap. Pages have at least half as many bytes, on average.
	maxMeanPageBytes = 16 << 10
	textsPerYield    = 4096
)

// MaxWriterBytes estimates the largest memory use of a Writer, for texts of up to 64 KiB.
const MaxWriterBytes = 4 * maxChunkSuffixBytes

// Chunk is consecutive texts that share a Table.
type Chunk struct {
	TextCount int
	// Table is the argument of OpenTable.
	Table []byte
	// Every page but the last has 1<<PageShift texts.
	PageShift int
	Pages     [][]byte
}

// entry locates the suffix of a text, or its encoding, in a buffer.
type entry struct {
	prefixLength, start, end int32
	// length is the number of the suffix's bytes, or of its codes once it is encoded.
	length int32
}

// Writer divides texts into chunks.
type Writer struct {
	emit func(Chunk)
	// Yield, which the caller may replace, is called about once per millisecond while a chunk is encoded.
	Yield func()
	// plainBytes more bytes of suffixes are left uncompressed.
	plainBytes int
	// sampleLimit is the size of the largest sample.
	sampleLimit int

	previous []byte
	// entries locates the suffixes of the current chunk in suffixes.
	entries  []entry
	suffixes []byte
	spare    []byte
	encoder  *encoder
	headers  *headerIndex
}

// writers keeps the buffers of closed Writers. Growing them anew would take a tenth of the time of a build.
var writers = sync.Pool{New: func() any { return new(Writer) }}

// NewWriter returns a Writer that passes each chunk to emit. The chunk's bytes are valid only during the call.
func NewWriter(emit func(Chunk)) *Writer {
	w := writers.Get().(*Writer)
	w.emit, w.plainBytes, w.sampleLimit, w.previous = emit, 0, maxSampleBytes, w.previous[:0]
	w.Yield = func() {}
	return w
}

// SkipCompression only front-codes the first chunks, as long as their suffixes have at most byteCount bytes in all.
func (w *Writer) SkipCompression(byteCount int) { w.plainBytes = byteCount }

// LimitTraining saves time at the cost of slightly larger chunks.
func (w *Writer) LimitTraining() { w.sampleLimit = minSampleBytes }

// Close emits the last chunk. No other call may follow.
func (w *Writer) Close() {
	w.flush()
	w.emit, w.Yield = nil, nil
	writers.Put(w)
}

// AddText adds a text that is greater than the previous one. It returns the length of the prefix
// that it omits, which the two have in common. That is 0 for the first text of a bucket.
func (w *Writer) AddText(text []byte) (prefixLength int) {
	if len(w.entries)%BucketSize != 0 {
		prefixLength = CountCommonPrefix(w.previous, text)
	} else if len(w.entries) >= maxChunkTexts || len(w.suffixes) >= maxChunkSuffixBytes {
		w.flush()
	}
	start := int32(len(w.suffixes))
	w.suffixes, w.previous = append(w.suffixes, text[prefixLength:]...), append(w.previous[:prefixLength], text[prefixLength:]...)
	end := int32(len(w.suffixes))
	w.entries = append(w.entries, entry{prefixLength: int32(prefixLength), start: start, end: end, length: end - start})
	return prefixLength
}

// CountCommonPrefix returns the number of leading bytes in which a and b are equal.
func CountCommonPrefix(a, b []byte) int {
	limit, length := min(len(a), len(b)), 0
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(a[length:]) ^ binary.LittleEndian.Uint64(b[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}

func (w *Writer) flush() {
	if len(w.entries) == 0 {
		return
	}
	chunk := Chunk{TextCount: len(w.entries)}
	var headers *headerIndex
	if w.plainBytes -= len(w.suffixes); w.plainBytes < 0 && len(w.suffixes) >= minCompressedBytes && w.maybeCompressSuffixes() {
		table := &w.encoder.table
		table.chooseHeaders(w.entries, w.suffixes, w.headers)
		headers, chunk.Table = w.headers, table.getBytes()
	}
	bucketsPerPage := maxMeanPageBytes * len(w.entries) / BucketSize / (len(w.suffixes) + len(w.entries))
	chunk.PageShift = bits.Len(uint(max(bucketsPerPage, 1)*BucketSize)) - 1
	w.spare = slices.Grow(w.spare[:0], len(w.suffixes)+3*len(w.entries)+2*paddingBytes)
	for entries := range slices.Chunk(w.entries, 1<<chunk.PageShift) {
		w.Yield()
		start := len(w.spare)
		w.spare = appendPage(w.spare, entries, w.suffixes, headers)
		chunk.Pages = append(chunk.Pages, w.spare[start:])
	}
	w.emit(chunk)
	w.entries, w.suffixes = w.entries[:0], w.suffixes[:0]
}

// maybeCompressSuffixes replaces the suffixes with their encodings, unless a sample shows that those are no shorter.
func (w *Writer) maybeCompressSuffixes() bool {
	if w.encoder == nil {
		w.encoder, w.headers = new(encoder), new(headerIndex)
	}
	w.suffixes = append(w.suffixes, make([]byte, encoderPaddingBytes)...)
	w.encoder.markInput(w.suffixes)
	sampleBytes := min(max(len(w.suffixes)/sampleDivisor, minSampleBytes), w.sampleLimit)
	if w.encoder.train(w.suffixes, drawSample(w.suffixes, w.entries, sampleBytes)) >= 1 {
		return false
	}
	encoded := w.spare[:0]
	for index := range w.entries {
		if index%textsPerYield == 0 {
			w.Yield()
		}
		current, start, codeCount := &w.entries[index], len(encoded), 0
		encoded, codeCount = w.encoder.appendEncoded(encoded, w.suffixes, int(current.start), int(current.end))
		current.start, current.end, current.length = int32(start), int32(len(encoded)), int32(codeCount)
	}
	encoded = append(encoded, 0) // An empty last suffix has no first code to read.
	w.suffixes, w.spare = encoded, w.suffixes
	return true
}

// headerIndex describes the entries with each pair of a prefix length and a number of codes. Entries
// whose only code has digits are also told apart by that code, which their header can then imply.
type headerIndex [maxHeaderLength][maxHeaderLength + 256]headerUse

const maxHeaderLength = 128

type headerUse struct {
	count uint32
	// code is the index in Table.headers, or escapeCode.
	code, firstCode uint8
}

// findUse returns nil if the entry is too long for a header.
func (h *headerIndex) findUse(current entry, suffixes []byte) *headerUse {
	switch {
	case current.prefixLength|current.length >= maxHeaderLength:
		return nil
	case current.length == 1 && current.end-current.start > 2:
		return &h[current.prefixLength][maxHeaderLength+int(suffixes[current.start])]
	}
	return &h[current.prefixLength][current.length]
}

func (t *Table) chooseHeaders(entries []entry, suffixes []byte, index *headerIndex) {
	clear(index[:])
	clear(t.headers[:])
	var distinct []entry
	for _, current := range entries {
		if use := index.findUse(current, suffixes); use != nil {
			firstCode := suffixes[current.start] * uint8(min(current.length, 1))
			if use.count++; use.count == 1 {
				distinct, use.firstCode = append(distinct, current), firstCode
			} else if use.firstCode != firstCode {
				use.firstCode = 0
			}
		}
	}
	slices.SortStableFunc(distinct, func(a, b entry) int {
		return cmp.Compare(index.findUse(b, suffixes).count, index.findUse(a, suffixes).count)
	})
	for code, current := range distinct {
		use := index.findUse(current, suffixes)
		if use.code = uint8(min(code, escapeCode)); code < escapeCode {
			codeCount := uint8(current.length) - min(use.firstCode, 1)
			t.headers[code] = header{prefixLength: uint8(current.prefixLength), codeCount: codeCount, firstCode: use.firstCode}
		}
	}
}

// appendPage appends the Page of entries. headers is nil if the chunk has no Table.
func appendPage(output []byte, entries []entry, suffixes []byte, headers *headerIndex) []byte {
	start := len(output)
	offsets := make([]int, 0, len(entries)/BucketSize+1)
	for index, current := range entries {
		if index%BucketSize == 0 {
			offsets = append(offsets, len(output)-start)
		}
		code := uint8(escapeCode)
		if headers != nil {
			if use := headers.findUse(current, suffixes); use != nil && use.code != escapeCode {
				code, current.start = use.code, current.start+int32(min(use.firstCode, 1))
			}
			output = append(output, code)
		}
		if code == escapeCode {
			output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(current.prefixLength)), uint64(current.length))
		}
		output = append(output, suffixes[current.start:current.end]...)
	}
	output = append(output, make([]byte, paddingBytes)...)
	offsetSize := getOffsetSize(len(output) - start + 2*len(offsets))
	directory := make([]byte, 0, offsetSize*len(offsets)+4)
	for _, offset := range offsets {
		directory = binary.LittleEndian.AppendUint32(directory, uint32(offsetSize*len(offsets)+offset))[:len(directory)+offsetSize]
	}
	return slices.Insert(output, start, directory...)
}

// GetLastText returns the argument of the last AddText. It is valid until the next one.
func (w *Writer) GetLastText() []byte { return w.previous }
