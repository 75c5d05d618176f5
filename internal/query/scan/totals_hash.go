package scan

import "github.com/shardstat/shardstat/internal/storage/segment"

// keyHasher completes the digests of one part's keys. It must not outlive a round.
type keyHasher struct {
	keyTester
	key     *segment.Column
	reader  segment.DigestReader
	digests []segment.Digest
	codes   []uint32
}

func (p *totalsPart) newKeyHasher() *keyHasher {
	return &keyHasher{keyTester: p.newKeyTester(), key: p.key, reader: p.key.NewDigestReader()}
}

// hashMatches removes the keys that fail a pattern, and hashes the others. Their codes ascend.
func (h *keyHasher) hashMatches(totals []keyTotal) []keyTotal {
	if totals = h.keepMatches(totals); len(totals) == 0 {
		return nil
	}
	// Keys in sequence decode about this many times faster than single ones.
	const sequenceSpeedup = 4
	if first, end := int(totals[0].getCode()), int(totals[len(totals)-1].getCode())+1; end-first <= sequenceSpeedup*len(totals) {
		h.digests = h.reader.AppendDigests(h.digests[:0], first, end)
		for index := range totals {
			totals[index].digest = h.digests[int(totals[index].getCode())-first]
		}
	} else {
		h.hashScatteredKeys(totals, 0)
	}
	return totals
}

// hashScatteredKeys hashes those of the ascending totals that reach minWeight and are not hashed yet.
func (h *keyHasher) hashScatteredKeys(totals []keyTotal, minWeight uint64) {
	h.codes = h.codes[:0]
	for index := range totals {
		if total := &totals[index]; total.digest.GetHash() == 0 && total.getWeight() >= minWeight {
			h.codes = append(h.codes, total.getCode())
		}
	}
	for _, code := range h.key.ScanPrefetched(h.codes) {
		for totals[0].getCode() != code {
			totals = totals[1:]
		}
		totals[0].digest = h.reader.ReadDigest(code)
	}
}

// hashHead hashes the keys of the head that reach minWeight.
func (p *totalsPart) hashHead(minWeight uint64) {
	p.newKeyHasher().hashScatteredKeys(p.head.totals, minWeight)
}
