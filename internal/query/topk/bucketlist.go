package topk

import (
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/weightbound"
)

// bucket is the entry of a report for all keys whose hashes start with one prefix.
type bucket = weightbound.Entry[hashPrefix]

type hashPrefix struct{ prefix uint64 }

func newBucket(prefix, excess uint64) bucket { return bucket{Item: hashPrefix{prefix}, Excess: excess} }

// getPrefix returns the first bitCount bits of hash.
func getPrefix(hash keyhash.Hash, bitCount uint8) uint64 {
	return uint64(hash) >> ((keyhash.Bits - bitCount) & 63)
}

// getPrefixStart returns the smallest hash that starts with prefix.
func getPrefixStart(prefix uint64, bitCount uint8) keyhash.Hash {
	return keyhash.Hash(prefix << ((keyhash.Bits - bitCount) & 63))
}

// A bucket list has ascending prefixes and is coded in blocks, ended by a zero
// count. Most buckets of a large list have an excess of 1, so only the others,
// the exceptions, store theirs:
//
//	count | exceptionCount | rice(prefixes) | rice(indexes of the exceptions) | rice(their excesses)
const bucketBlockSize = 1024

var (
	exceptionIndexes  = bitpack.Sequence{IsAscending: true}
	exceptionExcesses = bitpack.Sequence{Min: 2}
	plainExcesses     = slices.Repeat([]uint64{1}, bucketBlockSize)
)

// blockCoder holds the scratch space that any number of lists share.
type blockCoder struct {
	rice              bitpack.RiceCoder
	matches           [bucketBlockSize / 64]uint64
	offsets           []uint16
	indexes, excesses []uint64
}

// writeBlock appends block, whose prefixes are at least minPrefix and whose excesses have capacity for a full block.
func (c *blockCoder) writeBlock(writer *wire.Writer, block bucketRun, minPrefix uint64) {
	matches := bitpack.Set(c.matches[:(block.countBuckets()+63)/64])
	padded := block.excesses[:64*len(matches)]
	clear(padded[block.countBuckets():])
	bitpack.MatchAtLeast(padded, exceptionExcesses.Min, matches)
	c.offsets = matches.AppendValues(c.offsets[:0])
	c.indexes, c.excesses = resize(c.indexes, len(c.offsets)), resize(c.excesses, len(c.offsets))
	indexes, excesses := c.indexes[:len(c.offsets)], c.excesses[:len(c.offsets)]
	for exception, index := range c.offsets {
		indexes[exception], excesses[exception] = uint64(index), padded[index]
	}

	writer.PutCount(block.countBuckets())
	writer.PutCount(len(indexes))
	writer.PutBytes(c.rice.Encode(block.prefixes, bitpack.Sequence{Min: minPrefix, IsAscending: true}))
	if len(indexes) > 0 {
		writer.PutBytes(c.rice.Encode(indexes, exceptionIndexes))
		writer.PutBytes(c.rice.Encode(excesses, exceptionExcesses))
	}
}

// bucketCursor is a position in an encoded bucket list.
type bucketCursor struct {
	reader *wire.Reader
	// The buckets before the position have prefix < nextPrefix <= 1<<keyhash.Bits, and excess <= maxExcess.
	nextPrefix, maxExcess uint64
}

// appendBlock appends the cursor's next block to run. It appends nothing at
// the end of the list, or if the list is malformed, which the reader then reports.
func (c *blockCoder) appendBlock(run bucketRun, cursor *bucketCursor) bucketRun {
	count := cursor.reader.ReadUint()
	if count == 0 {
		return run
	}
	extended := run.resize(run.countBuckets() + int(min(count, bucketBlockSize)))
	if _, block := extended.splitAt(run.countBuckets()); count > bucketBlockSize || !c.readBlock(block, cursor) {
		cursor.reader.Fail()
		return run
	}
	return extended
}

// readBlock fills block with what follows its count, and reports whether that is well formed.
func (c *blockCoder) readBlock(block bucketRun, cursor *bucketCursor) bool {
	reader, count := cursor.reader, uint64(len(block.excesses))
	exceptionCount := reader.ReadUint()
	if exceptionCount > count || !c.rice.Decode(block.prefixes, bitpack.Sequence{Min: cursor.nextPrefix, IsAscending: true}, reader.ReadBytes()) ||
		block.prefixes[count-1] >= 1<<keyhash.Bits {
		return false
	}
	c.indexes, c.excesses = resize(c.indexes, int(exceptionCount)), resize(c.excesses, int(exceptionCount))
	if exceptionCount > 0 && (!c.rice.Decode(c.indexes, exceptionIndexes, reader.ReadBytes()) || !c.rice.Decode(c.excesses, exceptionExcesses, reader.ReadBytes())) {
		return false
	}
	copy(block.excesses, plainExcesses)
	excesses, maxExcess := c.excesses[:len(c.indexes)], max(cursor.maxExcess, 1)
	for exception, index := range c.indexes {
		if index >= count {
			return false
		}
		block.excesses[index], maxExcess = excesses[exception], max(maxExcess, excesses[exception])
	}
	cursor.nextPrefix, cursor.maxExcess = block.prefixes[count-1]+1, maxExcess
	return true
}

// bucketEncoder builds a bucket list.
type bucketEncoder struct {
	writer wire.Writer
	coder  blockCoder
	// block holds the buckets that are not yet written, whose prefixes are at least nextPrefix.
	block      bucketRun
	nextPrefix uint64
	// pending is scratch space for the encoder's user.
	pending bucketRun
}

var bucketEncoderPool = sync.Pool{New: func() any { return &bucketEncoder{block: bucketRun{}.resize(bucketBlockSize).resize(0)} }}

// newBucketEncoder returns an encoder that is valid until release.
func newBucketEncoder() *bucketEncoder {
	encoder := bucketEncoderPool.Get().(*bucketEncoder)
	encoder.startList() // A scan that panicked may have left a list unfinished.
	return encoder
}

func (e *bucketEncoder) release() { bucketEncoderPool.Put(e) }

func (e *bucketEncoder) startList() {
	e.writer.Buffer, e.block, e.nextPrefix = e.writer.Buffer[:0], e.block.resize(0), 0
}

// add appends run, whose prefixes must exceed all earlier ones.
func (e *bucketEncoder) add(run bucketRun) {
	for run.countBuckets() > 0 {
		var head bucketRun
		head, run = run.splitAt(min(run.countBuckets(), bucketBlockSize-e.block.countBuckets()))
		if e.block = e.block.appendRun(head); e.block.countBuckets() == bucketBlockSize {
			e.flushBlock()
		}
	}
}

// addBuckets is add for another layout. It overwrites pending.
func (e *bucketEncoder) addBuckets(buckets []bucket) {
	for chunk := range slices.Chunk(buckets, bucketBlockSize) {
		e.pending = e.pending.resize(len(chunk))
		for index, bucket := range chunk {
			e.pending.prefixes[index], e.pending.excesses[index] = bucket.Item.prefix, bucket.Excess
		}
		e.add(e.pending)
	}
}

func (e *bucketEncoder) flushBlock() {
	if count := e.block.countBuckets(); count > 0 {
		e.coder.writeBlock(&e.writer, e.block, e.nextPrefix)
		e.block, e.nextPrefix = e.block.resize(0), e.block.prefixes[count-1]+1
	}
}

// finish returns the encoded list, which is valid until the encoder's next call, and starts another.
func (e *bucketEncoder) finish() []byte {
	defer e.startList()
	e.flushBlock()
	e.writer.PutCount(0)
	return e.writer.Buffer
}

// encodeBuckets returns the encoding of a whole list.
func encodeBuckets(buckets []bucket) []byte {
	encoder := newBucketEncoder()
	defer encoder.release()
	encoder.addBuckets(buckets)
	return slices.Clone(encoder.finish())
}

// decodeBuckets is the inverse of encodeBuckets.
func decodeBuckets(encoded []byte) ([]bucket, error) {
	var buckets []bucket
	err := mergeBucketLists([][]byte{encoded}, 0, func(chunk bucketRun) { buckets = chunk.appendTo(buckets) })
	return buckets, err
}

// resize returns elements with the given length, keeping its contents.
func resize[T any](elements []T, length int) []T {
	return slices.Grow(elements, max(0, length-len(elements)))[:length]
}
