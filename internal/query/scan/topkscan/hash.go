package topkscan

import (
	"context"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// keyHasher completes the digests of one part's keys. It must not outlive a round.
type keyHasher struct {
	keyTester
	key     *segment.Column
	reader  segment.DigestReader
	digests []segment.Digest
	indexes []int
}

func (p *totalsPart) newKeyHasher(ctx context.Context) *keyHasher {
	return &keyHasher{keyTester: p.newKeyTester(ctx), key: p.key, reader: p.key.NewDigestReader()}
}

// hashMatches removes the keys that fail a pattern, and hashes the others. Their codes ascend.
func (h *keyHasher) hashMatches(totals []keyTotal) []keyTotal {
	if isDense(totals) && h.hasUndecidedGroup(totals) {
		return h.matchAndHashTexts(totals)
	}
	if totals = h.keepMatches(totals); !isDense(totals) || h.key.IsText() && h.key.HasCheapHashes() {
		h.hashScatteredKeys(totals, 0)
		return totals
	}
	first := totals[0].getCode()
	h.digests = h.reader.AppendDigests(h.digests[:0], int(first), int(totals[len(totals)-1].getCode())+1)
	for index := range totals {
		totals[index].digest = h.digests[totals[index].getCode()-first]
	}
	return totals
}

// isDense reports whether it is faster to decode all keys from the first of totals to the last than each by itself.
func isDense(totals []keyTotal) bool {
	const sequenceSpeedup = 5
	return len(totals) > 0 && int(totals[len(totals)-1].getCode()-totals[0].getCode()) < sequenceSpeedup*len(totals)
}

// hasUndecidedGroup reports whether the first pattern has to read the texts of totals.
func (h *keyHasher) hasUndecidedGroup(totals []keyTotal) bool {
	if len(h.patterns) == 0 || h.patterns[0].IsDecided() {
		return false
	}
	pattern, group := h.patterns[0], totals[len(totals)/2].getCode()/segment.TextGroupSize
	pattern.ConsultIndex(group)
	return !pattern.IsGroupEvaluated(group)
}

// matchAndHashTexts is hashMatches with one decoding for both steps.
func (h *keyHasher) matchAndHashTexts(totals []keyTotal) []keyTotal {
	matches, pattern := totals[:0], h.patterns[0]
	for block := range h.key.ScanTextBlocks(int(totals[0].getCode()), int(totals[len(totals)-1].getCode())+1) {
		h.addTests(len(block.Ends))
		var isFound [segment.TextBlockSize]bool
		pattern.MatchPatternInBlock(block, func(code int) { isFound[code-block.FirstCode] = true })
		for ; len(totals) > 0 && int(totals[0].getCode()) < block.FirstCode+len(block.Ends); totals = totals[1:] {
			if index := int(totals[0].getCode()) - block.FirstCode; isFound[index] != pattern.IsNegated {
				hash := keyhash.Hasher{}.HashText(block.GetText(index))
				matches = append(matches, keyTotal{totals[0].sum, segment.NewDigest(hash, totals[0].getCode())})
			}
		}
	}
	others := keyTester{patterns: h.patterns[1:], texts: h.key.NewTextReader(), pacer: h.pacer}
	return others.keepMatches(matches)
}

// hashScatteredKeys hashes those of the ascending totals that reach minWeight and are not hashed yet.
func (h *keyHasher) hashScatteredKeys(totals []keyTotal, minWeight uint64) {
	// Chunks keep the lists in the cache, and small.
	for ; len(totals) > segment.DigestChunkSize; totals = totals[segment.DigestChunkSize:] {
		h.hashScatteredKeys(totals[:segment.DigestChunkSize], minWeight)
	}
	h.codes, h.indexes = slices.Grow(h.codes[:0], len(totals)), slices.Grow(h.indexes[:0], len(totals))
	isNumber := !h.key.IsText()
	for index := range totals {
		switch total := &totals[index]; {
		case total.digest.GetHash() != 0 || total.getWeight() < minWeight:
		case isNumber:
			total.digest = h.reader.ReadDigest(total.getCode())
		default:
			h.codes, h.indexes = append(h.codes, total.getCode()), append(h.indexes, index)
		}
	}
	if h.key.HasCheapHashes() {
		// A loop of nothing but loads overlaps their cache misses.
		hashes := bufferpool.Get[uint64](len(h.codes))[:len(h.codes)]
		defer bufferpool.Put(hashes)
		h.key.ReadStoredHashes(h.codes, hashes)
		for position, hash := range hashes {
			totals[h.indexes[position]].digest = segment.NewDigest(keyhash.Hash(hash), h.codes[position])
		}
		return
	}
	for position, text := range h.key.ScanKeys(h.codes) {
		totals[h.indexes[position]].digest = segment.NewDigest(keyhash.Hasher{}.HashText(text), h.codes[position])
	}
}

// hashHead hashes the keys of the head that reach minWeight.
func (p *totalsPart) hashHead(minWeight uint64) {
	// A text costs as much to read as this many frequent values do to pass over.
	const frequentValuesPerText = 256
	if count := p.head.countUnhashed(minWeight); !p.key.HasCheapHashes() && count > 0 {
		if frequent := p.key.ReadFrequentValues().Digests; count*frequentValuesPerText > len(frequent) {
			p.head.copyHashes(frequent)
		}
	}
	hasher := keyHasher{key: p.key, reader: p.key.NewDigestReader()} // The head has only keys that match.
	hasher.hashScatteredKeys(p.head.totals, minWeight)
}

func (l *keyList) countUnhashed(minWeight uint64) (count int) {
	for index := range l.totals {
		if total := &l.totals[index]; total.digest.GetHash() == 0 && total.getWeight() >= minWeight {
			count++
		}
	}
	return count
}

// copyHashes completes the keys that have one of digests, which may be in any order.
func (l *keyList) copyHashes(digests []segment.Digest) {
	// A slot has the index of one key whose code leads there. The few keys that lose their slot are hashed later.
	const slotsPerKey, goldenRatio = 8, 0x9e3779b1
	slotBits := bits.Len(uint(slotsPerKey * len(l.totals)))
	slots, shift := bufferpool.GetZeroed[uint32](1<<slotBits), 32-slotBits
	defer bufferpool.Put(slots)
	for index := range l.totals {
		slots[l.totals[index].getCode()*goldenRatio>>shift] = uint32(index)
	}
	for _, digest := range digests {
		if total := &l.totals[slots[digest.GetCode()*goldenRatio>>shift]]; total.getCode() == digest.GetCode() {
			total.digest = digest
		}
	}
}

// scanHashedKeys passes the matching keys in codes to visit, with their hashes.
func (p *totalsPart) scanHashedKeys(ctx context.Context, codes bitpack.Range, visit func([]keyTotal)) {
	if p.head.isComplete {
		p.hashHead(0)
		visit(p.head.totals)
		return
	}
	hasher := p.newKeyHasher(ctx)
	p.scanTotals(ctx, codes, new(uint64), func(totals []keyTotal) { visit(hasher.hashMatches(totals)) })
}

// canScanDigests reports whether scanDigests can replace scanHashedKeys in a pass that keeps the keys in hashes.
func (p *totalsPart) canScanDigests(ctx context.Context, hashes keyhash.Range) bool {
	return !p.head.isComplete && len(p.patterns) == 0 && (p.hasStoredCounts() || hashes != keyhash.All && p.maybeKeepCounts(ctx))
}

// maybeKeepCounts sets keptCounts if the filter selects many keys, so that further windows need not count the rows again.
func (p *totalsPart) maybeKeepCounts(ctx context.Context) bool {
	const maxCodesPerRow = 8
	if p.weight == nil && p.key.HasCheapHashes() && p.rows.maxCount > p.key.DistinctCount/maxCodesPerRow {
		p.maybeReserveCounts(ctx)
	}
	return p.keptCounts != nil
}

// maybeReserveCounts sets keptCounts if the memory allows.
func (p *totalsPart) maybeReserveCounts(ctx context.Context) {
	if p.keptCounts == nil && p.query.cacheMemory.MaybeGrow(p.estimateCountsBytes()) {
		p.keptCounts = p.maybeListCounts(ctx)
	}
}

// maybeKeepRepeats sets keptCounts of a part with stored counts if nearly all are 1. A list of the others is faster to read in each pass.
func (p *totalsPart) maybeKeepRepeats(ctx context.Context) {
	const minKeysPerRepeat, repeatBytes = 16, 8
	maxRepeatCount := p.rows.segment.CountRows() - p.key.NullCount - p.key.DistinctCount
	if p.keptCounts != nil || !p.hasStoredCounts() || len(p.patterns) > 0 || maxRepeatCount > p.key.DistinctCount/minKeysPerRepeat ||
		!p.query.cacheMemory.MaybeGrow(int64(maxRepeatCount)*repeatBytes) {
		return
	}
	counts := &selectedCounts{repeats: make([]codeCount, 0, maxRepeatCount)}
	p.scanStoredCounts(ctx, p.getAllCodes(), nil, new(uint64(2)), func(totals []keyTotal) {
		for index := range totals {
			counts.repeats = append(counts.repeats, codeCount{totals[index].getCode(), uint32(totals[index].sum.Low)})
		}
	})
	p.keptCounts = counts
}

// scanDigests passes the matching keys in codes whose hashes lie in hashes to visit, with their counts. codes starts at a block.
func (p *totalsPart) scanDigests(ctx context.Context, codes bitpack.Range, hashes keyhash.Range, visit func(digests []segment.Digest, counts []uint32)) {
	reader := p.key.NewDigestReader()
	var digests []segment.Digest
	var counts []uint32
	for start := int(codes.Min); start <= int(codes.Max); start += segment.DigestChunkSize {
		if start%segment.PageValues == 0 {
			yield(ctx)
		}
		digests = reader.AppendDigestsWithin(digests[:0], start, min(start+segment.DigestChunkSize, int(codes.Max)+1), hashes)
		if p.keptCounts != nil {
			digests, counts = p.keptCounts.selectDigests(digests, counts)
		} else {
			counts = p.key.AppendCounts(counts[:0], digests)
		}
		visit(digests, counts)
	}
}
