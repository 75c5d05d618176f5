package wire

import "errors"

// ErrMalformed reports a payload that is truncated or has trailing bytes.
var ErrMalformed = errors.New("malformed payload")

// Writer builds a payload.
type Writer struct {
	Buffer []byte
}

// PutUint appends number as an unsigned varint.
// Unlike binary.AppendUvarint, it stores no pointer unless the buffer grows, and so needs no write barrier.
func (w *Writer) PutUint(number uint64) {
	for ; number >= continuationBit; number >>= 7 {
		w.Buffer = append(w.Buffer, byte(number)|continuationBit)
	}
	w.Buffer = append(w.Buffer, byte(number))
}

// PutInt appends number as a zigzag varint.
func (w *Writer) PutInt(number int64) { w.PutUint(uint64(number<<1 ^ number>>63)) }

// PutCount appends a length or an element count.
func (w *Writer) PutCount(count int) { w.PutUint(uint64(count)) }

// PutBool appends one byte.
func (w *Writer) PutBool(flag bool) {
	encoded := byte(0)
	if flag {
		encoded = 1
	}
	w.Buffer = append(w.Buffer, encoded)
}

// PutBytes appends the length of data, then data.
func (w *Writer) PutBytes(data []byte) {
	w.PutCount(len(data))
	if len(data) <= copyChunkBytes {
		w.Buffer = append(w.Buffer, data...)
		return
	}
	if cap(w.Buffer)-len(w.Buffer) < len(data) {
		w.Grow(len(data) + copyChunkBytes) // The margin is for the fields that follow.
	}
	w.Buffer = appendInChunks(w.Buffer, data)
}

// PutString appends text as PutBytes does.
func (w *Writer) PutString(text string) {
	w.PutCount(len(text))
	w.Buffer = append(w.Buffer, text...)
}

// Reader decodes a payload built by Writer. After the first failure every read
// returns zero, so a caller checks once, with Finish.
type Reader struct {
	// Advancing an offset, unlike a slice, needs no write barrier.
	payload []byte
	offset  int
	failed  bool
}

// NewReader returns a Reader of payload.
func NewReader(payload []byte) *Reader { return &Reader{payload: payload} }

// continuationBit is set in every byte of a varint but the last.
const continuationBit = 0x80

// ReadUint reads an unsigned varint.
func (r *Reader) ReadUint() (number uint64) {
	const lastShift = 63 // The tenth byte has only the highest bit.
	for shift, offset := uint(0), r.offset; uint(offset) < uint(len(r.payload)); shift, offset = shift+7, offset+1 {
		digit := uint64(r.payload[offset])
		if shift == lastShift && digit > 1 {
			break
		}
		if number |= digit &^ continuationBit << (shift & 63); digit < continuationBit {
			r.offset = offset + 1
			return number
		}
	}
	r.Fail()
	return 0
}

// ReadInt reads a zigzag varint.
func (r *Reader) ReadInt() int64 {
	zigzag := r.ReadUint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadCount reads a count of elements that occupy at least one byte each, so
// the result is safe to allocate.
func (r *Reader) ReadCount() int {
	count := r.ReadUint()
	if count > uint64(r.CountRemainingBytes()) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadBool reads one byte.
func (r *Reader) ReadBool() bool { return r.ReadUint() != 0 }

// ReadBytes reads what PutBytes wrote, without copying it.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadCount()) }

// ReadString reads what PutString wrote.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }

// ReadFixed reads size bytes without copying them. It returns nil on failure.
func (r *Reader) ReadFixed(size int) []byte {
	if size < 0 || size > r.CountRemainingBytes() {
		r.Fail()
		return nil
	}
	r.offset += size
	return r.payload[r.offset-size : r.offset : r.offset]
}

// ReadRest reads all remaining bytes without copying them.
func (r *Reader) ReadRest() []byte { return r.ReadFixed(r.CountRemainingBytes()) }

// CountRemainingBytes returns the number of bytes that are left to read.
func (r *Reader) CountRemainingBytes() int { return len(r.payload) - r.offset }

// Fail marks the payload as malformed.
func (r *Reader) Fail() { r.payload, r.offset, r.failed = nil, 0, true }

// Finish returns ErrMalformed unless the payload was read completely and without failure.
func (r *Reader) Finish() error {
	if r.failed || r.HasMore() {
		return ErrMalformed
	}
	return nil
}

// HasMore reports whether any byte is left to read.
func (r *Reader) HasMore() bool { return r.offset < len(r.payload) }

// PutList appends a count and that many unsigned varints.
func PutList[T ~uint32 | ~uint64](writer *Writer, numbers []T) {
	writer.PutCount(len(numbers))
	for _, number := range numbers {
		writer.PutUint(uint64(number))
	}
}

// ReadList reads what PutList wrote.
func ReadList[T ~uint32 | ~uint64](reader *Reader) []T {
	numbers := make([]T, reader.ReadCount())
	for index := range numbers {
		numbers[index] = T(reader.ReadUint())
	}
	return numbers
}
