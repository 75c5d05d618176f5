package reference

import (
	"fmt"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// If keys are nearly uniform, every bucket is a suspect, and the key table would receive every record over the network.
// A dense search counts in an array instead, with one byte per key ID. The checkers add their arrays once, at the end of
// the pass. A key whose ID lies beyond the array goes to the key table, so nothing rests on how the IDs were drawn.

// maxKeysPerDenseRecord keeps a search with few records from paying for an array of all keys.
const maxKeysPerDenseRecord = 16

// isDenseSearch takes the tally without the claimed keys, and a search that has suspects.
func isDenseSearch(spec *workload.Spec, query *workload.Query, search *Search, totals *SearchTally) bool {
	if spec.Table != workload.NarrowTable || !isKeyRanking(query) || getWeightColumn(query) != 0 {
		return false
	}
	var listedCount uint64
	for bucket, total := range totals.BucketTotals {
		listedCount += total * uint64(search.Suspects.getBit(uint64(bucket)))
	}
	return listedCount >= totals.RecordCounts[0]/2 && listedCount >= uint64(spec.KeyCount/maxKeysPerDenseRecord)
}

// denseBlock counts the records of consecutive key IDs. The count at an offset is LowBytes[offset] + 256*Carries[offset].
type denseBlock struct {
	LowBytes []uint8
	Carries  map[uint32]uint64
}

func (b *denseBlock) addOffsets(offsets []uint32) {
	for _, offset := range offsets {
		if b.LowBytes[offset]++; b.LowBytes[offset] == 0 {
			b.Carries[offset]++
		}
	}
}

func (b *denseBlock) addBlock(other *denseBlock) {
	for offset, addend := range other.LowBytes {
		if b.LowBytes[offset] += addend; b.LowBytes[offset] < addend {
			b.Carries[uint32(offset)]++
		}
	}
	for offset, carry := range other.Carries {
		b.Carries[offset] += carry
	}
}

// visitCounts calls visit for each offset whose count is at least minCount, which is positive.
func (b *denseBlock) visitCounts(minCount uint64, visit func(offset uint32, count uint64)) {
	for offset, low := range b.LowBytes {
		if uint64(low) >= minCount && b.Carries[uint32(offset)] == 0 {
			visit(uint32(offset), uint64(low))
		}
	}
	for offset, carry := range b.Carries {
		if count := carry<<8 + uint64(b.LowBytes[offset]); count >= minCount {
			visit(offset, count)
		}
	}
}

// denseTable holds one checker's blocks of all dense searches of a pass. The blocks of a search are dealt to the slices in turn.
type denseTable struct {
	dataset               *workload.Dataset
	blockBits, blockCount int
	// The blocks of slices [firstSlice, endSlice) are counted. They take byteCount bytes.
	firstSlice, endSlice, byteCount int
	// blocks has blockCount elements for each of requests, whose indexes in the pass are requestIndexes.
	blocks         []lockedBlock
	requests       []*Request
	requestIndexes []int
}

type lockedBlock struct {
	mutex sync.Mutex
	denseBlock
}

// newDenseTable takes as many slices as fit into maxBytes, and at least one.
func newDenseTable(dataset *workload.Dataset, pass *Pass, blockBits, maxBytes int) *denseTable {
	t := &denseTable{dataset: dataset, blockBits: blockBits, blockCount: (dataset.Spec.KeyCount-1)>>blockBits + 1, firstSlice: pass.FirstSlice}
	for index, request := range pass.Requests {
		if pass.ListsKeys && request.Searches[0].IsDense {
			t.requests, t.requestIndexes = append(t.requests, request), append(t.requestIndexes, index)
		}
	}
	t.blocks = make([]lockedBlock, len(t.requests)*t.blockCount)
	for t.endSlice = t.firstSlice; t.endSlice < sliceCount; t.endSlice++ {
		sliceBytes := (len(t.blocks) - t.endSlice + sliceCount - 1) / sliceCount << blockBits
		if t.byteCount+sliceBytes > maxBytes && t.endSlice > t.firstSlice {
			break
		}
		t.byteCount += sliceBytes
	}
	return t
}

// updateBlock calls update under the lock of a block, unless the block belongs to another pass.
func (t *denseTable) updateBlock(blockIndex int, update func(*denseBlock)) {
	if slice := blockIndex % sliceCount; slice < t.firstSlice || slice >= t.endSlice {
		return
	}
	block := &t.blocks[blockIndex]
	block.mutex.Lock()
	defer block.mutex.Unlock()
	if block.LowBytes == nil {
		block.denseBlock = denseBlock{allocateTouched[uint8](1 << t.blockBits), map[uint32]uint64{}}
	}
	update(&block.denseBlock)
}

// addMessage adds the counts of another checker to a block that this one owns.
func (t *denseTable) addMessage(message *blockMessage) error {
	if uint(message.BlockIndex) >= uint(len(t.blocks)) || len(message.Block.LowBytes) != 1<<t.blockBits {
		return fmt.Errorf("block %d with %d counts is not one of %d blocks with %d", message.BlockIndex, len(message.Block.LowBytes), len(t.blocks), 1<<t.blockBits)
	}
	t.updateBlock(message.BlockIndex, func(block *denseBlock) { block.addBlock(&message.Block) })
	return nil
}

// takeBlock removes a block that another checker owns, after the last record. The result is empty if no record fell into it.
func (t *denseTable) takeBlock(blockIndex int) (block denseBlock) {
	block, t.blocks[blockIndex].denseBlock = t.blocks[blockIndex].denseBlock, denseBlock{}
	return block
}

// addRivals adds the rivals in the remaining blocks to result.
func (t *denseTable) addRivals(result *PassResult) {
	var mutex sync.Mutex
	runParallel(len(t.blocks), func(blockIndex int) {
		searchIndex, firstKeyID := blockIndex/t.blockCount, uint64(blockIndex%t.blockCount)<<t.blockBits
		column, leader := t.dataset.GetColumn(workload.KeyColumn), t.requests[searchIndex].Searches[0].Leaders[0]
		var order valueOrder
		t.blocks[blockIndex].visitCounts(max(1, leader.Total), func(offset uint32, count uint64) {
			if key := (KeyTotal{t.dataset.GetNarrowKey(firstKeyID + uint64(offset)), count}); order.ranksBefore(column, key, leader) {
				mutex.Lock()
				defer mutex.Unlock()
				result.Rivals[t.requestIndexes[searchIndex]] = Rival{column.ID, key, leader}
			}
		})
	})
}

// denseBuffer sorts one thread's keys of a chunk by block, so that it takes each lock once.
type denseBuffer struct {
	*denseTable
	offsetsByBlock [][]uint32
}

// addKey returns false if the ID of code lies beyond the blocks.
func (b *denseBuffer) addKey(code int64) bool {
	keyID := b.dataset.GetNarrowKeyID(code)
	index := keyID >> (b.blockBits % 64)
	if index >= uint64(len(b.offsetsByBlock)) {
		return false
	}
	b.offsetsByBlock[index] = append(b.offsetsByBlock[index], uint32(keyID-index<<(b.blockBits%64)))
	return true
}

// flush adds the buffered keys to the counts of request.
func (b *denseBuffer) flush(request *Request) {
	firstBlock := slices.Index(b.requests, request) * b.blockCount
	for index, offsets := range b.offsetsByBlock {
		if b.offsetsByBlock[index] = offsets[:0]; len(offsets) > 0 {
			b.updateBlock(firstBlock+index, func(block *denseBlock) { block.addOffsets(offsets) })
		}
	}
}
