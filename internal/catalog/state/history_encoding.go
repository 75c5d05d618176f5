package state

import (
	"fmt"
	"sync"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A historyChunk is stored as varints and columns (see columnCoder):
//
//	chunk    = fillTime  isRawBytesProrated  batchCount  recordCounts  versions  loads  loadIndexes  rawBytes
//	versions = the first version  lastCommit  deltaCount  deltas
//	deltas   = a column each of the differences in BatchCount, nextCommit, RawBytes, MinTime and MaxTime
//	rawBytes = their sum if isRawBytesProrated, and otherwise their column
//
// The difference in RecordCount follows from recordCounts. The replay of a snapshot reads no further than versions.

var columnCoders = sync.Pool{New: func() any { return new(columnCoder) }}

func (c *historyChunk) encode() []byte {
	coder := columnCoders.Get().(*columnCoder)
	defer columnCoders.Put(coder)
	writer := &wire.Writer{Buffer: make([]byte, 0, 128+4*len(c.recordCounts))}
	writer.PutInt(c.fillTime)
	writer.PutBool(c.isRawBytesProrated)
	writer.PutCount(len(c.recordCounts))
	coder.putColumn(writer, c.recordCounts, nil)
	c.putVersions(writer, coder)
	writer.PutCount(len(c.loads))
	for _, load := range c.loads {
		writer.PutString(load)
	}
	coder.putColumn(writer, c.loadIndexes, nil)
	if c.isRawBytesProrated {
		writer.PutUint(sumNumbers(c.rawBytes))
	} else {
		coder.putColumn(writer, c.rawBytes, c.recordCounts)
	}
	return writer.Buffer
}

func (c *historyChunk) putVersions(writer *wire.Writer, coder *columnCoder) {
	first := &c.versions[0]
	writer.PutUint(uint64(first.nextCommit))
	writer.PutUint(uint64(first.totals.BatchCount))
	writer.PutUint(first.totals.RecordCount)
	writer.PutUint(first.totals.RawBytes)
	writer.PutInt(first.totals.MinTime)
	writer.PutInt(first.totals.MaxTime - first.totals.MinTime) // Overflow wraps, and readVersions wraps back.
	writer.PutUint(uint64(c.lastCommit - first.nextCommit))
	writer.PutCount(len(c.versions) - 1)
	listDeltas := func(getField func(*extentVersion) uint64) []uint64 {
		deltas := make([]uint64, len(c.versions)-1)
		for index := range deltas {
			deltas[index] = getField(&c.versions[index+1]) - getField(&c.versions[index])
		}
		return deltas
	}
	batchCounts := listDeltas(func(v *extentVersion) uint64 { return uint64(v.totals.BatchCount) })
	recordCounts := listDeltas(func(v *extentVersion) uint64 { return v.totals.RecordCount })
	coder.putColumn(writer, batchCounts, nil)
	coder.putColumn(writer, listDeltas(func(v *extentVersion) uint64 { return uint64(v.nextCommit) }), batchCounts)
	coder.putColumn(writer, listDeltas(func(v *extentVersion) uint64 { return v.totals.RawBytes }), recordCounts)
	coder.putColumn(writer, listDeltas(func(v *extentVersion) uint64 { return uint64(-v.totals.MinTime) }), nil)
	coder.putColumn(writer, listDeltas(func(v *extentVersion) uint64 { return uint64(v.totals.MaxTime) }), batchCounts)
}

// readChunkHeader returns a chunk that supports only isProratingDue.
func readChunkHeader(reader *wire.Reader) *historyChunk {
	return &historyChunk{fillTime: reader.ReadInt(), isRawBytesProrated: reader.ReadBool()}
}

// readVersions reads the record counts and the versions.
func (c *historyChunk) readVersions(reader *wire.Reader, coder *columnCoder) {
	c.recordCounts = coder.readColumn(reader, int(reader.ReadUint()), nil)
	version := extentVersion{nextCommit: catalog.Revision(reader.ReadUint())}
	version.totals.BatchCount = snapshot.Sequence(reader.ReadUint())
	version.totals.RecordCount, version.totals.RawBytes = reader.ReadUint(), reader.ReadUint()
	version.totals.MinTime = reader.ReadInt()
	version.totals.MaxTime = version.totals.MinTime + reader.ReadInt()
	c.lastCommit = version.nextCommit + catalog.Revision(reader.ReadUint())

	deltaCount := int(reader.ReadUint())
	batchCounts := coder.readColumn(reader, deltaCount, nil)
	recordCounts, remaining := make([]uint64, deltaCount), c.recordCounts
	for index, batchCount := range batchCounts {
		recordCounts[index], remaining = sumNumbers(remaining[:batchCount]), remaining[batchCount:]
	}
	revisions, rawBytes := coder.readColumn(reader, deltaCount, batchCounts), coder.readColumn(reader, deltaCount, recordCounts)
	minTimes, maxTimes := coder.readColumn(reader, deltaCount, nil), coder.readColumn(reader, deltaCount, batchCounts)
	c.versions = append(make([]extentVersion, 0, 1+deltaCount), version)
	for index := range deltaCount {
		version.nextCommit += catalog.Revision(revisions[index])
		version.totals.BatchCount += snapshot.Sequence(batchCounts[index])
		version.totals.RecordCount += recordCounts[index]
		version.totals.RawBytes += rawBytes[index]
		version.totals.MinTime -= int64(minTimes[index])
		version.totals.MaxTime += int64(maxTimes[index])
		c.versions = append(c.versions, version)
	}
}

// decodeChunkVersions returns a chunk that supports only findTotals.
func decodeChunkVersions(encoded []byte) *historyChunk {
	coder := columnCoders.Get().(*columnCoder)
	defer columnCoders.Put(coder)
	reader := wire.NewReader(encoded)
	chunk := readChunkHeader(reader)
	chunk.readVersions(reader, coder)
	return chunk
}

// decodeChunk panics on failure, like decodeRecord.
func decodeChunk(encoded []byte) *historyChunk {
	coder := columnCoders.Get().(*columnCoder)
	defer columnCoders.Put(coder)
	reader := wire.NewReader(encoded)
	chunk := readChunkHeader(reader)
	chunk.readVersions(reader, coder)
	for range reader.ReadCount() {
		chunk.loads = append(chunk.loads, reader.ReadString())
	}
	chunk.loadIndexes = coder.readColumn(reader, len(chunk.recordCounts), nil)
	if chunk.isRawBytesProrated {
		chunk.rawBytes = prorate(reader.ReadUint(), chunk.recordCounts)
	} else {
		chunk.rawBytes = coder.readColumn(reader, len(chunk.recordCounts), chunk.recordCounts)
	}
	if err := reader.Finish(); err != nil {
		panic(fmt.Errorf("catalog history chunk: %w", err))
	}
	return chunk
}
