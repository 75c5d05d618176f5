package summary

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// KeyList is the heaviest non-NULL keys of one group by one metric. It lists whole buckets of hashes: a key
// that shares a bucket with a listed one is listed too. A search verifies its candidates by hash prefix,
// and could otherwise never rule out a light key with the same prefix. A KeyList is immutable.
type KeyList struct {
	// Hashes has the result of the zero keyhash.Hasher for each key, in ascending order.
	Hashes []keyhash.Hash
	// Residual bounds the total of an unlisted key in any subset of the records.
	Residual uint64
	// IsComplete means that the group has no other key.
	IsComplete bool
	// GroupTotals and NullKeyTotals have an element per period, for all records and for those whose key is NULL.
	GroupTotals, NullKeyTotals []Totals

	// bucketShift is the number of low bits of a hash that do not select its bucket.
	bucketShift uint8
	keys        []byte
	sums        []periodSum
	// ends[i] has the offsets at which key i-1 ends, and ends[0] is zero.
	ends []listOffsets
}

type listOffsets struct{ key, sum uint32 }

// periodSum is the total of a key in a period where it has a record.
type periodSum struct {
	sum         int64
	periodIndex uint8
	isValid     bool
}

// KeyTotal is the total of one key. It is not valid if the metric is NULL in all the key's records.
type KeyTotal struct {
	Sum                 int64
	IsValid, HasRecords bool
}

// GetKey returns the value.Key with the hash Hashes[index].
func (l *KeyList) GetKey(index int) []byte { return l.keys[l.ends[index].key:l.ends[index+1].key] }

// GetTotal returns the exact total of a listed key in periods.
func (l *KeyList) GetTotal(index int, periods PeriodSet) (total KeyTotal) {
	for _, each := range l.sums[l.ends[index].sum:l.ends[index+1].sum] {
		if periods.Contains(int(each.periodIndex)) {
			total = KeyTotal{Sum: total.Sum + each.sum, IsValid: total.IsValid || each.isValid, HasRecords: true}
		}
	}
	return total
}

// FindRange returns the indexes of the keys in a non-empty range. isCovered means that the group has no other key in it.
func (l *KeyList) FindRange(hashes keyhash.Range) (start, end int, isCovered bool) {
	start, _ = slices.BinarySearch(l.Hashes, hashes.Start)
	for end = start; end < len(l.Hashes) && l.Hashes[end] < hashes.End; {
		end++
	}
	bucket := hashes.Start >> l.bucketShift
	isInBucket := func(index int) bool {
		return index >= 0 && index < len(l.Hashes) && l.Hashes[index]>>l.bucketShift == bucket
	}
	return start, end, l.IsComplete || (hashes.End-1)>>l.bucketShift == bucket && (isInBucket(start-1) || isInBucket(start))
}

// ReadKeyList returns the keys of column in group, or nil if there is no such list. The caller must not keep it beyond its current round.
func (s *Summary) ReadKeyList(column schema.ColumnID, group Group, metric Metric) (*KeyList, error) {
	if column == s.ClusterColumn && group == AllRecords {
		return s.listClusters(metric)
	}
	tag := newTag(keyListsSection, 0, int(metric))
	pageIndex, isFound := s.findGroupPage(tag, group)
	if !isFound || column != s.KeyColumn {
		return nil, nil
	}
	return readPage(s, tag, pageIndex, func(reader *wire.Reader) (*KeyList, int) { return s.decodeKeyList(reader, s.IsTextKey) })
}

// listedKey is a key with its Totals for each period, back to back.
type listedKey struct {
	key    value.Key
	hash   keyhash.Hash
	totals []int64
}

// listDraft is a KeyList before its encoding. Its totals are laid out like those of a listedKey.
type listDraft struct {
	keys                       []*listedKey
	residual                   uint64
	isComplete                 bool
	bucketShift                uint8
	groupTotals, nullKeyTotals []int64
}

func (h *Header) newPeriodTotals() []int64 { return make([]int64, len(h.Periods)*h.getTotalsWidth()) }

// getTotals returns one of the Totals that are back to back in all.
func (h *Header) getTotals(all []int64, index int) Totals {
	width := h.getTotalsWidth()
	return all[index*width:][:width]
}

// encodeKeyList writes the keys together, which compresses better, and not their hashes:
//
//	residual | is complete | bucket shift | Totals of the group and of NULL per period | key count | key... |
//	(set of periods with a record | set of those with a value | sum per period with a value)...
func (h *Header) encodeKeyList(draft *listDraft, metric Metric) []byte {
	slices.SortFunc(draft.keys, func(a, b *listedKey) int { return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.key, b.key)) })
	var writer wire.Writer
	writer.PutUint(draft.residual)
	writer.PutBool(draft.isComplete)
	writer.PutUint(uint64(draft.bucketShift))
	for periodIndex := range h.Periods {
		h.getTotals(draft.groupTotals, periodIndex).write(&writer)
		h.getTotals(draft.nullKeyTotals, periodIndex).write(&writer)
	}
	writer.PutCount(len(draft.keys))
	for _, listed := range draft.keys {
		writer.PutString(string(listed.key))
	}
	var sums wire.Writer
	for _, listed := range draft.keys {
		var withRecords, withValues uint64
		sums.Buffer = sums.Buffer[:0]
		for periodIndex := range h.Periods {
			totals := h.getTotals(listed.totals, periodIndex)
			withRecords |= uint64(min(totals.CountValues(RecordMetric), 1)) << periodIndex
			if totals.CountValues(metric) > 0 {
				withValues |= 1 << periodIndex
				sums.PutInt(totals.GetSum(metric))
			}
		}
		writer.PutUint(withRecords)
		writer.PutUint(withValues)
		writer.Buffer = append(writer.Buffer, sums.Buffer...)
	}
	return writer.Buffer
}

func (h *Header) decodeKeyList(reader *wire.Reader, isText bool) (_ *KeyList, costBytes int) {
	list := &KeyList{Residual: reader.ReadUint(), IsComplete: reader.ReadBool(), bucketShift: uint8(reader.ReadUint())}
	groupTotals, nullKeyTotals := h.newPeriodTotals(), h.newPeriodTotals()
	for periodIndex := range h.Periods {
		list.GroupTotals = append(list.GroupTotals, h.getTotals(groupTotals, periodIndex))
		list.NullKeyTotals = append(list.NullKeyTotals, h.getTotals(nullKeyTotals, periodIndex))
		list.GroupTotals[periodIndex].read(reader)
		list.NullKeyTotals[periodIndex].read(reader)
	}
	keyCount, keyBytes := reader.ReadCount(), 0
	for lookahead, index := *reader, 0; index < keyCount; index++ {
		keyBytes += len(lookahead.ReadBytes())
	}
	list.Hashes, list.ends, list.keys = make([]keyhash.Hash, keyCount), make([]listOffsets, keyCount+1), make([]byte, 0, keyBytes)
	for index := range keyCount {
		key := reader.ReadBytes()
		list.keys = append(list.keys, key...)
		list.Hashes[index], list.ends[index+1].key = hashKey(key, isText), uint32(len(list.keys))
	}
	list.sums = make([]periodSum, 0, keyCount*min(len(h.Periods), 2))
	for index := range keyCount {
		withRecords, withValues := PeriodSet(reader.ReadUint()), PeriodSet(reader.ReadUint())
		for periodIndex := range h.Periods {
			if withValues.Contains(periodIndex) {
				list.sums = append(list.sums, periodSum{sum: reader.ReadInt(), periodIndex: uint8(periodIndex), isValid: true})
			} else if withRecords.Contains(periodIndex) {
				list.sums = append(list.sums, periodSum{periodIndex: uint8(periodIndex)})
			}
		}
		list.ends[index+1].sum = uint32(len(list.sums))
	}
	const indexBytes = int(unsafe.Sizeof(keyhash.Hash(0)) + unsafe.Sizeof(listOffsets{}))
	return list, keyBytes + keyCount*indexBytes + cap(list.sums)*int(unsafe.Sizeof(periodSum{})) + 16*len(groupTotals)
}

func hashKey(key []byte, isText bool) keyhash.Hash {
	const intKeyBytes = 8
	if isText || len(key) != intKeyBytes {
		return keyhash.Hasher{}.HashText(key)
	}
	return keyhash.Hasher{}.HashInt(value.Key(key).Int())
}
