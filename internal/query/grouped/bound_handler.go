package grouped

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
)

type boundHandler struct {
	*Request
	part Part
	// skippedCode is that of NULL if SkipsNullKey is set, and otherwise above every code.
	skippedCode uint32

	list    boundList
	hashed  []HashedCode
	slots   []uint32
	scratch []uint64
}

// countHeavyEntries returns the number of entries that a part may always list for k leaders.
func countHeavyEntries(k int) int { return k + k/2 + 3 }

func (h *boundHandler) preparePart(part Part, _ []probe) {
	if h.part, h.skippedCode = part, math.MaxUint32; h.SkipsNullKey {
		h.skippedCode = part.GetNullCode()
	}
}

func (h *boundHandler) reportSection(output *wire.Writer, body *wire.Reader, _ uint64) {
	probe := readBoundProbe(body)
	codes, weightCodes := h.part.ReadRuns()
	if len(codes) == 0 {
		return
	}
	list := &h.list
	*list = boundList{recordCount: uint64(len(codes)), entries: list.entries[:0]}
	maxResidual := probe.computeShare(probe.maxResidual, list.recordCount)
	maxCount := max(countHeavyEntries(h.Ranking.K), int(probe.computeShare(probe.maxEntryCount, list.recordCount)))
	// An entry has its code for a hash until it is certain to be listed, because hashing a text costs far more than counting it.
	if weightCodes == nil {
		h.listCounts(codes, maxResidual, maxCount)
	} else {
		h.listSums(codes, weightCodes, maxResidual, maxCount)
	}
	list.shorten(0, maxCount, &h.scratch)
	h.hashEntries()
	list.write(output, h.HashBytes)
}

// hashEntries replaces the code of each entry by its hash. A list without a residual has all the group's
// keys, so its hashes spare the verification a search of the part's hash index for every candidate.
func (h *boundHandler) hashEntries() {
	h.hashed = h.hashed[:0]
	for index := range h.list.entries {
		entry := &h.list.entries[index]
		code := uint32(entry.hash)
		entry.hash = h.part.HashCode(code)
		h.hashed = append(h.hashed, HashedCode{entry.hash, code})
	}
	if h.list.residual == 0 {
		h.part.KeepHashes(h.hashed)
	}
}

// addCode lists a code whose total exceeds the residual. It raises the residual if the list has grown far beyond maxCount.
func (h *boundHandler) addCode(code uint32, total, estimate uint64, maxCount int) {
	if list := &h.list; code != h.skippedCode {
		const slackCount = 32
		if list.entries = append(list.entries, boundEntry{uint64(code), total - list.residual, estimate}); len(list.entries)/2 > maxCount+slackCount {
			list.shorten(0, maxCount, &h.scratch)
		}
	}
}

// listCounts reads only every residual-th code outside the runs that it lists: any longer run covers two such codes or more.
func (h *boundHandler) listCounts(codes []uint32, maxResidual uint64, maxCount int) {
	list := &h.list
	list.residual = min(maxResidual, uint64(len(codes)))
	for start := 0; ; {
		step := int(list.residual+1) / 2
		for start+step < len(codes) && codes[start] != codes[start+step] {
			start += step
		}
		if start+step >= len(codes) {
			return
		}
		code, end := codes[start], start+step+1
		for start > 0 && codes[start-1] == code {
			start--
		}
		for end < len(codes) && codes[end] == code {
			end++
		}
		if count := uint64(end - start); count > list.residual {
			h.addCode(code, count, count, maxCount)
		}
		start = end
	}
}

func (h *boundHandler) listSums(codes, weightCodes []uint32, maxResidual uint64, maxCount int) {
	h.list.residual = maxResidual
	for start, end := 0, 0; start < len(codes); start = end {
		end = findRunEnd(codes, start)
		sum, isValid := h.part.SumWeights(weightCodes[start:end])
		// A bound of at least 1 keeps the key's existence known.
		bound := max(sum.Clamp(), 1)
		if !isValid && h.Ranking.NullSumsFirst {
			bound = math.MaxUint64
		}
		if bound > h.list.residual {
			h.addCode(codes[start], bound, sum.Clamp(), maxCount)
		}
	}
}

func findRunEnd(codes []uint32, start int) int {
	end := start + 1
	for end < len(codes) && codes[end] == codes[start] {
		end++
	}
	return end
}

// addSections sets h.list to the sum of sections.
func (h *boundHandler) addSections(sections []wire.Reader) {
	list, byteCount := &h.list, 0
	*list = boundList{entries: list.entries[:0]}
	for index := range sections {
		byteCount += sections[index].CountRemainingBytes()
	}
	// slots is an open-addressing table of indexes in list.entries, plus one. It is at most half full.
	slotBits := bits.Len(uint(2 * byteCount / (h.HashBytes + 1)))
	h.slots = slices.Grow(h.slots[:0], 1<<slotBits)[:1<<slotBits]
	clear(h.slots)
	for index := range sections {
		reader := &sections[index]
		recordCount, residual, hasEstimates := reader.ReadUint(), reader.ReadUint(), reader.ReadBool()
		list.recordCount, list.residual = list.recordCount+recordCount, saturating.Add(list.residual, residual)
		for reader.CountRemainingBytes() > h.HashBytes {
			entry, excess := h.findEntry(readHash(reader, h.HashBytes), slotBits), reader.ReadUint()
			estimate := excess + residual
			if hasEstimates {
				estimate = reader.ReadUint()
			}
			entry.excess, entry.estimate = saturating.Add(entry.excess, excess), saturating.Add(entry.estimate, estimate)
		}
	}
}

func (h *boundHandler) findEntry(hash uint64, slotBits int) *boundEntry {
	const goldenRatio = 0x9e3779b97f4a7c15
	for position := hash * goldenRatio >> (64 - slotBits); ; position++ {
		slot := &h.slots[position&uint64(len(h.slots)-1)]
		if *slot == 0 {
			h.list.entries = append(h.list.entries, boundEntry{hash: hash})
			*slot = uint32(len(h.list.entries))
		}
		if entry := &h.list.entries[*slot-1]; entry.hash == hash {
			return entry
		}
	}
}

// mergeSections spends what the sections have left of their share of the residual. A task with
// few records of a group must list them all, but a row of such tasks can leave out most.
func (h *boundHandler) mergeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader) {
	const mergedEntryFactor = 4
	probe, list := readBoundProbe(body), &h.list
	h.addSections(sections)
	maxResidual := probe.computeShare(probe.maxResidual, list.recordCount)
	maxCount := max(mergedEntryFactor*countHeavyEntries(h.Ranking.K), int(probe.computeShare(probe.maxEntryCount, list.recordCount)))
	list.shorten(maxResidual-min(list.residual, maxResidual), maxCount, &h.scratch)
	list.write(output, h.HashBytes)
}

func (h *boundHandler) finalizeSections(output *wire.Writer, body *wire.Reader, sections []wire.Reader) {
	probe, list := readBoundProbe(body), &h.list
	h.addSections(sections)
	minTotal := probe.minTotal
	if k := h.Ranking.K; k > 0 && len(list.entries) >= k {
		h.scratch = h.scratch[:0]
		for _, entry := range list.entries {
			h.scratch = append(h.scratch, entry.estimate)
		}
		minTotal = max(minTotal, quickselect.Select(h.scratch, len(h.scratch)-k))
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
