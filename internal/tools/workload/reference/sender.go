package reference

import (
	"encoding/binary"
	"errors"
)

const (
	// combinerBits sizes the cache that keeps a frequent key from being sent once per record.
	combinerBits = 13
	// batchEntryCount entries are sent to an owner at once.
	batchEntryCount = 8192
)

// keyEntry is a key's total over some records.
type keyEntry struct {
	KeyTotal
	// ranking numbers the partitions of all searches of a pass.
	ranking uint32
}

// getHash is independent of the key's bucket. Its top bits select the slice, its low 32 bits the owner, and the rest the slot.
func (e *keyEntry) getHash() uint64 {
	hash := hashCode(e.Code + int64(e.ranking+1)*0x2545f4914f6cdd1d)
	return hash ^ hash>>29
}

func getSlice(hash uint64) int { return int(hash >> (64 - sliceBits)) }

// sendFunc delivers entries to their owner. It does not retain them.
type sendFunc func(owner int, entries []keyEntry)

// keySender batches the listed keys of one thread by owner.
type keySender struct {
	firstSlice int
	send       sendFunc
	// combiner is a direct-mapped cache.
	combiner [1 << combinerBits]keySlot
	batches  [][]keyEntry
}

func newKeySender(firstSlice, ownerCount int, send sendFunc) *keySender {
	return &keySender{firstSlice: firstSlice, send: send, batches: make([][]keyEntry, ownerCount)}
}

func (s *keySender) addKey(entry keyEntry) {
	hash := entry.getHash()
	if getSlice(hash) < s.firstSlice {
		return
	}
	slot := &s.combiner[hash>>32%(1<<combinerBits)]
	if slot.hasKey(&entry) {
		slot.Total += entry.Total
		return
	}
	s.evictSlot(slot)
	*slot = keySlot{entry.KeyTotal, entry.ranking, true}
}

func (s *keySender) evictSlot(slot *keySlot) {
	if !slot.isUsed {
		return
	}
	entry := keyEntry{slot.KeyTotal, slot.ranking}
	owner := int(uint64(uint32(entry.getHash())) * uint64(len(s.batches)) >> 32)
	if s.batches[owner] = append(s.batches[owner], entry); len(s.batches[owner]) == batchEntryCount {
		s.send(owner, s.batches[owner])
		s.batches[owner] = s.batches[owner][:0]
	}
}

// flush ends the use of s.
func (s *keySender) flush() {
	for index := range s.combiner {
		s.evictSlot(&s.combiner[index])
	}
	for owner, batch := range s.batches {
		if len(batch) > 0 {
			s.send(owner, batch)
		}
	}
}

func encodeEntries(entries []keyEntry) []byte {
	encoded := make([]byte, 0, 12*len(entries))
	for _, entry := range entries {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(entry.Code))
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, entry.Total), uint64(entry.ranking))
	}
	return encoded
}

var errMalformedEntry = errors.New("a key entry is truncated or malformed")

func decodeEntries(encoded []byte, entries []keyEntry) ([]keyEntry, error) {
	for len(encoded) > 0 {
		total, totalLength := binary.Uvarint(encoded[min(8, len(encoded)):])
		if totalLength <= 0 {
			return nil, errMalformedEntry
		}
		ranking, rankingLength := binary.Uvarint(encoded[8+totalLength:])
		if rankingLength <= 0 {
			return nil, errMalformedEntry
		}
		entries = append(entries, keyEntry{KeyTotal{int64(binary.LittleEndian.Uint64(encoded)), total}, uint32(ranking)})
		encoded = encoded[8+totalLength+rankingLength:]
	}
	return entries, nil
}
