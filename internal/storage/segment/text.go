package segment

import (
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"sort"
)

// textBucketSize is the number of texts between two that are stored in full.
const textBucketSize = 16

// textArray is an ascending sequence of distinct texts, front-coded. Each text is
//
//	uvarint prefixLength | uvarint suffixLength | suffix
//
// where the prefix is shared with the previous text, and is empty at the start of a bucket.
type textArray struct {
	bucketOffsets []uint64
	data          []byte
}

// textWriter builds a textArray from ascending distinct texts.
type textWriter struct {
	textArray
	// digests holds computeTextDigest of each text.
	digests  []uint64
	previous []byte
}

// grow reserves memory for textCount texts of about size bytes in total, once front-coded.
func (w *textWriter) grow(textCount, size int) {
	w.digests, w.data = slices.Grow(w.digests, textCount), slices.Grow(w.data, size+2*textCount)
}

func (w *textWriter) addText(text []byte) {
	prefixLength := 0
	if len(w.digests)%textBucketSize == 0 {
		w.bucketOffsets = append(w.bucketOffsets, uint64(len(w.data)))
	} else {
		prefixLength = countCommonPrefix(w.previous, text)
	}
	w.data = binary.AppendUvarint(w.data, uint64(prefixLength))
	w.data = binary.AppendUvarint(w.data, uint64(len(text)-prefixLength))
	w.data = append(w.data, text[prefixLength:]...)
	w.digests = append(w.digests, computeTextDigest(text, len(w.digests)))
	w.previous = append(w.previous[:0], text...)
}

func countCommonPrefix(a, b []byte) int {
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

// splitText parses the first text of encoded.
func splitText(encoded []byte) (prefixLength int, suffix, remaining []byte) {
	if (encoded[0]|encoded[1])&0x80 == 0 {
		end := 2 + int(encoded[1])
		return int(encoded[0]), encoded[2:end], encoded[end:]
	}
	prefix, prefixSize := binary.Uvarint(encoded)
	suffixLength, suffixSize := binary.Uvarint(encoded[prefixSize:])
	encoded = encoded[prefixSize+suffixSize:]
	return int(prefix), encoded[:suffixLength], encoded[suffixLength:]
}

// decodeText replaces the previous text, buffer[start:], with the first text of encoded.
func decodeText(buffer []byte, start int, encoded []byte) (updated, remaining []byte) {
	prefixLength, suffix, remaining := splitText(encoded)
	return append(buffer[:start+prefixLength], suffix...), remaining
}

func (a *textArray) appendText(buffer []byte, ordinal int) []byte {
	start := len(buffer)
	encoded := a.data[a.bucketOffsets[ordinal/textBucketSize]:]
	for range ordinal%textBucketSize + 1 {
		buffer, encoded = decodeText(buffer, start, encoded)
	}
	return buffer
}

// prefetchText loads the cache lines that appendText will read. Unlike its loads, these do not depend on each other.
func (a *textArray) prefetchText(ordinal int) {
	const cacheLineBytes, maxBytes = 64, 1024
	bucket, end := ordinal/textBucketSize, len(a.data)
	start := int(a.bucketOffsets[bucket])
	if bucket+1 < len(a.bucketOffsets) {
		end = int(a.bucketOffsets[bucket+1])
	}
	size := min((end-start)*min(ordinal%textBucketSize+3, textBucketSize)/textBucketSize, maxBytes)
	var checksum byte
	for offset := 0; offset < size; offset += cacheLineBytes {
		checksum ^= a.data[start+offset]
	}
	runtime.KeepAlive(checksum)
}

// findText returns the number of texts below target, and whether target is one of them.
func (a *textArray) findText(target string, textCount int) (ordinal int, found bool) {
	bucket := sort.Search(len(a.bucketOffsets), func(bucket int) bool {
		_, first, _ := splitText(a.data[a.bucketOffsets[bucket]:])
		return string(first) > target
	}) - 1
	if bucket < 0 {
		return 0, false
	}
	var buffer [256]byte
	text, encoded := buffer[:0], a.data[a.bucketOffsets[bucket]:]
	for ordinal = bucket * textBucketSize; ordinal < textCount; ordinal++ {
		if text, encoded = decodeText(text, 0, encoded); string(text) >= target {
			return ordinal, string(text) == target
		}
	}
	return textCount, false
}
