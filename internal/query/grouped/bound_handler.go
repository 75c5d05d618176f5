package grouped

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
)

type boundHandler struct {
	*Request
	list    boundList
	slots   []uint32
	scratch []uint64
	scan    boundScan
}

// addSections sets h.list to the sum of sections.
func (h *boundHandler) addSections(sections []wire.Reader) {
	list, byteCount := &h.list, 0
	*list = boundList{entries: list.entries[:0]}
	for index := range sections {
		byteCount += sections[index].CountRemainingBytes()
	}
	// slots is an open-addressing table of indexes in list.entries, plus one. It is at most a quarter full.
	slotBits := bits.Len(uint(4 * byteCount / (h.HashBytes + 1)))
	h.slots, list.entries = resize(h.slots, 1<<slotBits), slices.Grow(list.entries, byteCount/(h.HashBytes+1))
	clear(h.slots)
	for index := range sections {
		reader := &sections[index]
		recordCount, residual, hasEstimates := reader.ReadUint(), reader.ReadUint(), reader.ReadBool()
		list.recordCount, list.residual = list.recordCount+recordCount, saturating.Add(list.residual, residual)
		for reader.CountRemainingBytes() > h.HashBytes {
			if !hasEstimates && h.addShortEntries(reader, residual) > 0 {
				continue
			}
			entry := boundEntry{hash: readHash(reader, h.HashBytes), excess: reader.ReadUint()}
			if entry.estimate = entry.excess + residual; hasEstimates {
				entry.estimate = reader.ReadUint()
			}
			h.addEntry(entry)
		}
	}
}

// addShortEntries adds the reader's next entries as far as their excesses have one byte, and returns their size.
func (h *boundHandler) addShortEntries(reader *wire.Reader, residual uint64) (byteCount int) {
	lookahead, entryBytes, hashBits := *reader, h.HashBytes+1, 8*uint(h.HashBytes)&63
	encoded := lookahead.ReadRest()
	if entryBytes > wordBytes || len(encoded) < wordBytes {
		return 0
	}
	for ; byteCount+entryBytes <= len(encoded); byteCount += entryBytes {
		// The word of the last entry starts before it.
		offset := min(byteCount, len(encoded)-wordBytes)
		word := binary.LittleEndian.Uint64(encoded[offset:]) >> (8 * uint(byteCount-offset) & 63)
		excess := word >> hashBits & math.MaxUint8
		if excess >= oneByteLimit {
			break
		}
		h.addEntry(boundEntry{word & (1<<hashBits - 1), excess, excess + residual})
	}
	reader.ReadFixed(byteCount)
	return byteCount
}

func (h *boundHandler) addEntry(added boundEntry) {
	const goldenRatio = 0x9e3779b97f4a7c15
	slots, entries := h.slots, h.list.entries
	for position := added.hash * goldenRatio >> 32; ; position++ {
		slot := &slots[position&uint64(len(slots)-1)]
		if *slot == 0 {
			h.list.entries, *slot = h.list.entries[:len(entries)+1], uint32(len(entries)+1)
			h.list.entries[len(entries)] = added
			return
		}
		if entry := &entries[*slot-1]; entry.hash == added.hash {
			entry.excess, entry.estimate = saturating.Add(entry.excess, added.excess), saturating.Add(entry.estimate, added.estimate)
			return
		}
	}
}

// mergeSections spends what the sections have left of their share of the residual. A task with
// few records of a group must list them all, but a row of such tasks can leave out most.
func (h *boundHandler) mergeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader) {
	probe, list := readBoundProbe(body), &h.list
	h.addSections(sections)
	list.applyLimits(probe.computeLimits(h.Ranking.K, list.recordCount), &h.scratch)
	list.write(output, h.HashBytes)
}

func (h *boundHandler) finalizeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader) {
	probe, list := readBoundProbe(body), &h.list
	h.addSections(sections)
	minTotal := probe.minTotal
	if k := h.Ranking.K; k > 0 {
		minTotal = max(minTotal, list.findEstimate(k, minTotal, &h.scratch))
	}
	candidates, otherBound := list.entries[:0], list.residual
	for _, entry := range list.entries {
		if bound := saturating.Add(entry.excess, list.residual); bound >= minTotal {
			candidates = append(candidates, entry)
		} else {
			otherBound = max(otherBound, bound)
		}
	}
	isConclusive := (list.residual == 0 || list.residual < minTotal) && uint64(len(candidates)) <= probe.maxCandidateCount
	output.PutUint(list.residual)
	output.PutUint(minTotal)
	output.PutBool(isConclusive)
	output.PutUint(otherBound)
	for index := 0; index < len(candidates) && isConclusive; index++ {
		putHash(output, candidates[index].hash, h.HashBytes)
	}
}
