package topk

import (
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/keyhash"
	"github.com/shardstat/shardstat/internal/wire"
)

// bucket bounds the keys whose hashes start with prefix: none of them has a
// weight above excess plus the residual of the report that lists the bucket.
type bucket struct {
	prefix uint64
	excess uint64 // excess >= 1
}

// getPrefix returns the first bitCount bits of hash.
func getPrefix(hash keyhash.Hash, bitCount uint8) uint64 {
	return uint64(hash) >> (keyhash.Bits - bitCount)
}

// getPrefixStart returns the smallest hash that starts with prefix.
func getPrefixStart(prefix uint64, bitCount uint8) keyhash.Hash {
	return keyhash.Hash(prefix << (keyhash.Bits - bitCount))
}

// A bucket list has ascending prefixes and is coded in blocks, ended by a zero
// count. Most buckets of a large list have an excess of 1, so only the others,
// the exceptions, store theirs:
//
//	count | exceptionCount | rice(prefix gaps) | rice(exception index gaps) | rice(excess - 2)
const bucketBlockSize = 1024

// bucketEncoder appends a bucket list to a payload.
type bucketEncoder struct {
	writer                        wire.Writer
	rice                          riceCoder
	prefixGaps, indexGaps, excess []uint64
	nextPrefix                    uint64
	// pending is scratch space for the encoder's user.
	pending []bucket
	// plainRun counts the block's buckets since its last exception.
	plainRun uint64
}

var bucketEncoderPool = sync.Pool{New: func() any { return new(bucketEncoder) }}

// newBucketEncoder returns an encoder that is valid until release.
func newBucketEncoder() *bucketEncoder { return bucketEncoderPool.Get().(*bucketEncoder) }

// release recycles the encoder, which must have finished its list.
func (e *bucketEncoder) release() { bucketEncoderPool.Put(e) }

// add appends buckets, whose prefixes must exceed all earlier ones.
func (e *bucketEncoder) add(buckets []bucket) {
	for len(buckets) > 0 {
		count := min(len(buckets), bucketBlockSize-len(e.prefixGaps))
		e.addToBlock(buckets[:count])
		buckets = buckets[count:]
		if len(e.prefixGaps) == bucketBlockSize {
			e.flushBlock()
		}
	}
}

func (e *bucketEncoder) addToBlock(buckets []bucket) {
	start, exceptionCount := len(e.prefixGaps), len(e.excess)
	e.prefixGaps = resize(e.prefixGaps, start+len(buckets))
	prefixGaps := e.prefixGaps[start:]
	indexGaps := resize(e.indexGaps, exceptionCount+len(buckets))
	excess := resize(e.excess, exceptionCount+len(buckets))
	nextPrefix, plainRun := e.nextPrefix, e.plainRun
	for index, bucket := range buckets {
		prefixGaps[index] = bucket.prefix - nextPrefix
		nextPrefix = bucket.prefix + 1
		indexGaps[exceptionCount], excess[exceptionCount] = plainRun, bucket.excess-2
		isException := isLess(1, bucket.excess)
		exceptionCount += int(isException)
		plainRun = (plainRun + 1) & (isException - 1)
	}
	e.indexGaps, e.excess = indexGaps[:exceptionCount], excess[:exceptionCount]
	e.nextPrefix, e.plainRun = nextPrefix, plainRun
}

func (e *bucketEncoder) flushBlock() {
	if len(e.prefixGaps) == 0 {
		return
	}
	e.writer.PutCount(len(e.prefixGaps))
	e.writer.PutCount(len(e.excess))
	e.rice.write(&e.writer, e.prefixGaps)
	e.rice.write(&e.writer, e.indexGaps)
	e.rice.write(&e.writer, e.excess)
	e.prefixGaps, e.indexGaps, e.excess, e.plainRun = e.prefixGaps[:0], e.indexGaps[:0], e.excess[:0], 0
}

// finish returns the encoded list, which is valid until the encoder starts another one.
func (e *bucketEncoder) finish() []byte {
	e.flushBlock()
	e.writer.PutCount(0)
	encoded := e.writer.Buffer
	e.writer.Buffer, e.nextPrefix = encoded[:0], 0
	return encoded
}

// bucketCursor is a position in an encoded bucket list.
type bucketCursor struct {
	reader     *wire.Reader
	nextPrefix uint64
}

// bucketDecoder holds the scratch space that any number of cursors share.
type bucketDecoder struct {
	rice               riceCoder
	gaps, excessValues []uint64
}

// appendBlock appends the cursor's next block to buckets. It appends nothing at
// the end of the list, or if the list is malformed, which the reader then reports.
func (d *bucketDecoder) appendBlock(buckets []bucket, cursor *bucketCursor) []bucket {
	count := cursor.reader.ReadUint()
	if count == 0 {
		return buckets
	}
	exceptionCount := cursor.reader.ReadUint()
	if count > bucketBlockSize || exceptionCount > count {
		cursor.reader.Fail()
		return buckets
	}
	start := len(buckets)
	buckets = resize(buckets, start+int(count))
	block := buckets[start:]

	d.gaps = resize(d.gaps, len(block))
	d.rice.read(cursor.reader, d.gaps)
	nextPrefix := cursor.nextPrefix
	for index, gap := range d.gaps {
		block[index] = bucket{prefix: nextPrefix + gap, excess: 1}
		nextPrefix += gap + 1
	}
	cursor.nextPrefix = nextPrefix

	d.gaps, d.excessValues = d.gaps[:exceptionCount], resize(d.excessValues, int(exceptionCount))
	d.rice.read(cursor.reader, d.gaps)
	d.rice.read(cursor.reader, d.excessValues)
	index := uint64(0)
	for exception, gap := range d.gaps {
		if index += gap; index >= count {
			cursor.reader.Fail()
			return buckets[:start]
		}
		block[index].excess = d.excessValues[exception] + 2
		index++
	}
	return buckets
}

// encodeBuckets returns the encoding of a whole list.
func encodeBuckets(buckets []bucket) []byte {
	encoder := newBucketEncoder()
	defer encoder.release()
	encoder.add(buckets)
	return slices.Clone(encoder.finish())
}

// decodeBuckets is the inverse of encodeBuckets.
func decodeBuckets(encoded []byte) ([]bucket, error) {
	var buckets []bucket
	err := mergeBucketLists([][]byte{encoded}, func(chunk []bucket) { buckets = append(buckets, chunk...) })
	return buckets, err
}

// resize returns elements with the given length, keeping its contents.
func resize[T any](elements []T, length int) []T {
	return slices.Grow(elements, max(0, length-len(elements)))[:length]
}
