package loader

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"math"
	"slices"
)

// A load's digest is a string:
//
//	hex(version | first 15 bytes of the prefix's SHA-256) | base64(checkpoint...)
//	checkpoint: offset minus the previous offset (varint) | first 6 bytes of the SHA-256 up to it
//
// The first part proves that a file extends the stored prefix. It says nothing
// about a shorter file, which may be an older copy or another file that starts
// alike; the checkpoints tell most of those apart.
const (
	digestVersion       = 1
	sumBytes            = 15
	checkpointSumBytes  = 6
	digestHeaderLength  = 2 * (1 + sumBytes)
	maxCheckpointCount  = 112
	liveCheckpointCount = 24
)

// checkpoint is the start of the SHA-256 of the first offset bytes of a file.
type checkpoint struct {
	offset uint64
	sum    string
}

// prefix summarizes the first length bytes of a file's uncompressed content.
type prefix struct {
	length    uint64
	lineCount int
	lastByte  byte
	// hash is nil in a scan, which needs no digest.
	hash hash.Hash
	// checkpoints is ascending, and each lies at the end of a record, at or before length.
	checkpoints []checkpoint
}

func newPrefix() *prefix { return &prefix{hash: sha256.New()} }

func (p *prefix) clone() (*prefix, error) {
	cloned := *p
	cloned.checkpoints = slices.Clone(p.checkpoints)
	var err error
	cloned.hash, err = p.hash.(hash.Cloner).Clone()
	return &cloned, err
}

// extend appends data, whose line terminators the caller adds to lineCount.
func (p *prefix) extend(data []byte) {
	if len(data) > 0 && p.hash != nil {
		p.hash.Write(data)
		p.length, p.lastByte = p.length+uint64(len(data)), data[len(data)-1]
	}
}

// extendWithRecords appends the records of data that end at recordEnds, and keeps at most maxCount checkpoints.
func (p *prefix) extendWithRecords(data []byte, recordEnds []int, maxCount int) {
	offset := 0
	for index := 0; index < len(recordEnds); index += max(1, min(index, len(recordEnds)-index)/16) {
		p.extend(data[offset:recordEnds[index]])
		offset = recordEnds[index]
		p.checkpoints = append(p.checkpoints, checkpoint{offset: p.length, sum: p.getSum()[:checkpointSumBytes]})
	}
	for len(p.checkpoints) > maxCount {
		index := p.findRedundantCheckpoint()
		p.checkpoints = slices.Delete(p.checkpoints, index, index+1)
	}
}

// findRedundantCheckpoint returns the checkpoint whose removal leaves the
// smallest gap relative to its distance from the nearer end. That keeps them
// dense at the start, where different files diverge, and at the end, where the
// copy made by a copytruncate rotation stops.
func (p *prefix) findRedundantCheckpoint() int {
	bestIndex, bestRatio := 0, math.Inf(1)
	for index := 1; index < len(p.checkpoints)-1; index++ {
		before, after := p.checkpoints[index-1].offset, p.checkpoints[index+1].offset
		if ratio := float64(after-before) / float64(min(after, p.length-before)); ratio < bestRatio {
			bestIndex, bestRatio = index, ratio
		}
	}
	return bestIndex
}

func (p *prefix) getSum() string { return string(p.hash.Sum(nil)[:sumBytes]) }

func (p *prefix) encodeDigest() string {
	var encoded []byte
	previous := uint64(0)
	for _, checkpoint := range p.checkpoints {
		encoded = append(binary.AppendUvarint(encoded, checkpoint.offset-previous), checkpoint.sum...)
		previous = checkpoint.offset
	}
	return hex.EncodeToString(append([]byte{digestVersion}, p.getSum()...)) + base64.RawURLEncoding.EncodeToString(encoded)
}

// decodeDigest returns the checkpoints of a load, followed by its end with the full sum.
func decodeDigest(digest string, length uint64) ([]checkpoint, error) {
	headerLength := min(len(digest), digestHeaderLength)
	header, headerErr := hex.DecodeString(digest[:headerLength])
	if len(header) > 0 && header[0] != digestVersion {
		return nil, fmt.Errorf("load digest version %d is not supported, expected %d", header[0], digestVersion)
	}
	malformed := fmt.Errorf("load digest %q is malformed", digest)
	encoded, err := base64.RawURLEncoding.DecodeString(digest[headerLength:])
	if headerErr != nil || err != nil || len(header) != 1+sumBytes {
		return nil, malformed
	}
	var checkpoints []checkpoint
	for offset := uint64(0); len(encoded) > 0; {
		distance, size := binary.Uvarint(encoded)
		if size <= 0 || len(encoded) < size+checkpointSumBytes || distance > length-offset {
			return nil, malformed
		}
		offset += distance
		checkpoints = append(checkpoints, checkpoint{offset: offset, sum: string(encoded[size : size+checkpointSumBytes])})
		encoded = encoded[size+checkpointSumBytes:]
	}
	return append(checkpoints, checkpoint{offset: length, sum: string(header[1:])}), nil
}
