package overlap

import (
	"cmp"
	"context"
	"encoding/binary"
	"os"

	"github.com/shardstat/shardstat/internal/ingest/tempfile"
)

const (
	hashBytes = 8
	// partitionCount divides the memory of a join. A file of 10 GB has about 200,000 hashes in each partition.
	partitionCount = 256
	// blockBytes is the unit of the temporary file. A spool holds at most one block of each partition in memory.
	blockBytes = 32 << 10
)

// spool is a multiset of hashes of any size. The zero value is empty.
type spool struct {
	partitions [partitionCount]partition
	// file is nil until a block is full.
	file      *os.File
	fileBytes int64
	hashCount uint64
	// err is that of the first failed write.
	err error
}

type partition struct {
	blockOffsets []int64
	lastBlock    []byte
}

func (s *spool) addHash(hash uint64) {
	selected := &s.partitions[hash%partitionCount]
	s.hashCount++
	if selected.lastBlock = binary.LittleEndian.AppendUint64(selected.lastBlock, hash); len(selected.lastBlock) < blockBytes {
		return
	}
	if s.file == nil && s.err == nil {
		s.file, s.err = tempfile.Create()
	}
	if s.err == nil {
		_, s.err = s.file.Write(selected.lastBlock)
	}
	selected.blockOffsets, selected.lastBlock = append(selected.blockOffsets, s.fileBytes), selected.lastBlock[:0]
	s.fileBytes += blockBytes
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // The file has no name, and nothing reads it again.
	}
}

// scanPartition calls visit with each hash of a partition. buffer has blockBytes.
func (s *spool) scanPartition(index int, buffer []byte, visit func(hash uint64)) error {
	visitBlock := func(block []byte) {
		for ; len(block) > 0; block = block[hashBytes:] {
			visit(binary.LittleEndian.Uint64(block))
		}
	}
	for _, offset := range s.partitions[index].blockOffsets {
		if _, err := s.file.ReadAt(buffer, offset); err != nil {
			return err
		}
		visitBlock(buffer)
	}
	visitBlock(s.partitions[index].lastBlock)
	return nil
}

// countCommonHashes returns the size of the intersection of two multisets. It holds one partition of the smaller in memory.
func countCommonHashes(ctx context.Context, a, b *spool) (commonCount uint64, _ error) {
	if err := cmp.Or(a.err, b.err); err != nil {
		return 0, err
	}
	if b.hashCount < a.hashCount {
		a, b = b, a
	}
	countByHash, buffer := map[uint64]uint64{}, make([]byte, blockBytes)
	for index := range partitionCount {
		clear(countByHash)
		err := a.scanPartition(index, buffer, func(hash uint64) { countByHash[hash]++ })
		if err == nil && len(countByHash) > 0 {
			err = b.scanPartition(index, buffer, func(hash uint64) {
				if countByHash[hash] > 0 {
					countByHash[hash]--
					commonCount++
				}
			})
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return 0, err
		}
	}
	return commonCount, nil
}
