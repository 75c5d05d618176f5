package grouped

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/weightbound"
)

type boundHandler struct {
	*Request
	list    boundList
	slots   []uint32
	scratch []uint64
	scan    boundScan
}

// resetList empties h.list for up to maxEntryCount entries. addEntry requires needsSlots.
func (h *boundHandler) resetList(maxEntryCount int, needsSlots bool) {
	h.list = boundList{List: weightbound.List[hashedKey]{Entries: slices.Grow(h.list.Entries[:0], maxEntryCount)}}
	if needsSlots {
		// slots is an open-addressing table of indexes in list.Entries, plus one. It is at most a quarter full.
		h.slots = resize(h.slots, 1<<bits.Len(uint(4*maxEntryCount)))
		clear(h.slots)
	}
}

// addSections sets h.list to the sum of sections.
func (h *boundHandler) addSections(sections []wire.Reader, format hashFormat) {
	list := &h.list
	h.resetList(countSectionBytes(sections)/format.entryBytes, true)
	for index := range sections {
		reader := &sections[index]
		header, residual := reader.ReadUint(), reader.ReadUint()
		list.recordCount, list.Residual = list.recordCount+header>>1, saturating.Add(list.Residual, residual)
		for hasEstimates := header&1 != 0; reader.CountRemainingBytes() >= format.entryBytes; {
			if !hasEstimates && h.addPackedEntries(reader, format, residual) > 0 {
				continue
			}
			var entry boundEntry
			entry.Item.hash, entry.Excess = format.readEntry(reader)
			if entry.Item.estimate = entry.Excess + residual; hasEstimates {
				entry.Item.estimate = reader.ReadUint()
			}
			h.addEntry(entry)
		}
	}
}

// addPackedEntries adds the reader's next entries as far as each is one word, and returns their size.
func (h *boundHandler) addPackedEntries(reader *wire.Reader, format hashFormat, residual uint64) (byteCount int) {
	lookahead := *reader
	encoded := lookahead.ReadRest()
	if len(encoded) < wordBytes {
		return 0
	}
	for ; byteCount+format.entryBytes <= len(encoded); byteCount += format.entryBytes {
		// The word of the last entry starts before it.
		offset := min(byteCount, len(encoded)-wordBytes)
		hash, excess := format.splitWord(binary.LittleEndian.Uint64(encoded[offset:]) >> (8 * uint(byteCount-offset) & 63))
		if excess == 0 {
			break
		}
		h.addEntry(newBoundEntry(hash, excess, excess+residual))
	}
	reader.ReadFixed(byteCount)
	return byteCount
}

func (h *boundHandler) addEntry(added boundEntry) {
	const goldenRatio = 0x9e3779b97f4a7c15
	slots, entries := h.slots, h.list.Entries
	for position := added.Item.hash * goldenRatio >> 32; ; position++ {
		slot := &slots[position&uint64(len(slots)-1)]
		if *slot == 0 {
			h.list.Entries, *slot = h.list.Entries[:len(entries)+1], uint32(len(entries)+1)
			h.list.Entries[len(entries)] = added
			return
		}
		if entry := &entries[*slot-1]; entry.Item.hash == added.Item.hash {
			entry.Excess, entry.Item.estimate = saturating.Add(entry.Excess, added.Excess), saturating.Add(entry.Item.estimate, added.Item.estimate)
			return
		}
	}
}

// mergeSections adds the lists, and shortens the sum until its residual reaches the share that its records are allowed. A task with
// few records of a group has a share of 0 and must list every key, but the merged list of many such tasks can omit most keys.
func (h *boundHandler) mergeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader) {
	subrequest, list := readBoundSubrequest(body), &h.list
	format := h.getHashFormat(subrequest.hasShortHashes)
	h.addSections(sections, format)
	list.applyLimits(subrequest.computeLimits(h.Ranking.K, list.recordCount), &h.scratch)
	list.write(output, format)
}

func (h *boundHandler) finalizeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader) {
	subrequest, list := readBoundSubrequest(body), &h.list
	format := h.getHashFormat(subrequest.hasShortHashes)
	h.addSections(sections, format)
	minTotal := subrequest.minTotal
	if k := h.Ranking.K; k > 0 && !subrequest.isMinTotalVerified {
		minTotal = max(minTotal, list.findEstimate(k, minTotal, &h.scratch))
	}
	if subrequest.hasShortHashes {
		// A rare key that shares a leader's hash inflates its estimate a little, and the proof needs the bounds to stay below the exact total.
		const slackDivisor = 64
		minTotal -= minTotal / slackDivisor
	}
	candidates, otherBound := list.Entries[:0], list.Residual
	for _, entry := range list.Entries {
		if bound := entry.GetUpperBound(list.Residual); bound >= minTotal {
			candidates = append(candidates, entry)
		} else {
			otherBound = max(otherBound, bound)
		}
	}
	isConclusive := (list.Residual == 0 || list.Residual < minTotal) && len(candidates) <= subrequest.countAllowedCandidates(h.Ranking.K)
	output.PutUint(list.Residual)
	output.PutUint(minTotal)
	output.PutBool(isConclusive)
	output.PutUint(otherBound)
	for index := 0; index < len(candidates) && isConclusive; index++ {
		format.putHash(output, candidates[index].Item.hash)
	}
}
