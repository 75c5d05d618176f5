package grouped

import (
	"encoding/binary"

	"github.com/shardstat/shardstat/internal/base/wire"
)

// ShortHashBits is the width of the hashes of a small group. A hash only has to separate the keys
// of one group, and with this width the usual entry of a boundList takes three bytes instead of six.
const ShortHashBits = 21

const wordBytes = 8

// hashFormat is the width of the hashes of one subrequest, and the layout of its entries. An entry is a little-endian
// word with the hash and, above that, the excess. If the excess is too large for those bits, they are 0 and a varint follows.
type hashFormat struct {
	hashBytes, entryBytes int
	hashBits, droppedBits uint8
	maxPackedExcess       uint8
}

// newHashFormat returns the format for the results of HashCodes, which have fullBytes, or for their first ShortHashBits.
func newHashFormat(fullBytes int, isShort bool) hashFormat {
	hashBits := 8 * fullBytes
	if isShort {
		hashBits = ShortHashBits
	}
	entryBytes := min(hashBits/8+1, wordBytes)
	return hashFormat{(hashBits + 7) / 8, entryBytes, uint8(hashBits), uint8(8*fullBytes - hashBits), uint8(1<<(8*entryBytes-hashBits) - 1)}
}

func (r *Request) getHashFormat(isShort bool) hashFormat { return newHashFormat(r.HashBytes, isShort) }

// shortenHash converts a result of HashCodes.
func (f hashFormat) shortenHash(fullHash uint64) uint64 { return fullHash >> (f.droppedBits & 63) }

func (f hashFormat) putHash(writer *wire.Writer, hash uint64) { putWord(writer, hash, f.hashBytes) }

func (f hashFormat) readHash(reader *wire.Reader) uint64 { return readWord(reader, f.hashBytes) }

func (f hashFormat) putEntry(writer *wire.Writer, hash, excess uint64) {
	if excess-1 < uint64(f.maxPackedExcess) {
		putWord(writer, hash|excess<<(f.hashBits&63), f.entryBytes)
		return
	}
	putWord(writer, hash, f.entryBytes)
	writer.PutUint(excess)
}

// splitWord returns the hash and the packed excess of the entry in the low bytes of word.
func (f hashFormat) splitWord(word uint64) (hash, excess uint64) {
	return word & (1<<f.hashBits - 1), word >> (f.hashBits & 63) & uint64(f.maxPackedExcess)
}

func (f hashFormat) readEntry(reader *wire.Reader) (hash, excess uint64) {
	if hash, excess = f.splitWord(readWord(reader, f.entryBytes)); excess == 0 {
		excess = reader.ReadUint()
	}
	return hash, excess
}

func putWord(writer *wire.Writer, word uint64, byteCount int) {
	writer.Buffer = binary.LittleEndian.AppendUint64(writer.Buffer, word)[:len(writer.Buffer)+byteCount]
}

func readWord(reader *wire.Reader, byteCount int) uint64 {
	var word [wordBytes]byte
	copy(word[:], reader.ReadFixed(byteCount))
	return binary.LittleEndian.Uint64(word[:])
}
