package topk

import (
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/weightbound"
)

// keyEntry is the entry of a report for one key. Its excess is encoded only if the request has a limit.
type keyEntry = weightbound.Entry[listedKey]

type listedKey struct {
	key value.Key
	// total adds up only the tasks that have listed the key, so it is exact only if the request has no limit.
	total aggregate.Total
}

func (k listedKey) toGroup() Group { return Group{Key: value.New(k.key), Total: k.total} }

const (
	intKeySize = 8
	// keyCopyCount is how often a listed key is in memory at once: in its source list, in an entry, and in a buffer that grows.
	keyCopyCount = 3
)

// coverKeys reserves the memory for lists of listBytes in all.
func (o *Operator) coverKeys(listBytes int) error {
	return o.Memory.Cover(keyCopyCount * int64(listBytes))
}

func (o *Operator) hasKeyExcess() bool { return o.Kind == Keys && !o.IsDivisible() }

func (o *Operator) writeKey(writer *wire.Writer, key value.Key, total aggregate.Total, excess uint64) {
	if o.Format.IsText {
		writer.PutCount(len(key))
	}
	writer.Buffer = append(writer.Buffer, key...)
	writeTotal(writer, total)
	if o.hasKeyExcess() {
		writer.PutUint(excess)
	}
}

func (o *Operator) encodeKeys(entries []keyEntry) []byte {
	var writer wire.Writer
	for _, entry := range entries {
		o.writeKey(&writer, entry.Item.key, entry.Item.total, entry.Excess)
	}
	return writer.Buffer
}

// encodeKeyReport returns the report with an encoded key list, which it compresses if the keys are text.
func (o *Operator) encodeKeyReport(head header, list []byte) []byte {
	switch {
	case !o.Format.IsText:
	case o.CompressesQuickly:
		list = wire.CompressQuickly(list)
	case o.SkipsNullSums:
		list = wire.CompressEagerly(list)
	default:
		list = wire.Compress(list)
	}
	return head.encodeReport(list)
}

// reportKeys lists the selected keys; with a limit, only those above the residual.
func (o *Operator) reportKeys(source Source, ranges []keyhash.Range, head header) ([]byte, error) {
	if o.hasKeyExcess() {
		var leaders []keyhash.Range
		source.ScanBounds(ranges, head.residual, func(entries []Entry) {
			for _, entry := range entries {
				leaders = append(leaders, keyhash.Range{Start: entry.Hash, End: entry.Hash + 1})
			}
		})
		ranges = slices.Compact(leaders)
	}
	return o.reportScannedKeys(head, func(visit func([]byte, aggregate.Total)) { source.ScanKeys(ranges, visit) })
}

// reportFirstKeys lists the task's first MergeLimit keys. A key among the first
// MergeLimit of all tasks is in the list of every task that has it, so its merged total is exact.
func (o *Operator) reportFirstKeys(source Source, head header) ([]byte, error) {
	page := Page{After: o.After, Size: o.MergeLimit, IsDescending: o.Order.LargestKeyFirst}
	return o.reportScannedKeys(head, func(visit func([]byte, aggregate.Total)) { source.ScanFirstKeys(page, visit) })
}

func (o *Operator) reportScannedKeys(head header, scan func(visit func([]byte, aggregate.Total))) (_ []byte, err error) {
	var writer wire.Writer
	scan(func(key []byte, total aggregate.Total) {
		if err != nil || o.SkipsNullSums && !total.Valid || o.hasKeyExcess() && total.Sum.Clamp() <= head.residual {
			return
		}
		head.taskEntryCount++
		err = o.coverKeys(len(writer.Buffer) + len(key))
		o.writeKey(&writer, value.Key(key), total, total.Sum.Clamp()-head.residual)
	})
	if err != nil {
		return nil, err
	}
	return o.encodeKeyReport(head, writer.Buffer), nil
}

func (o *Operator) keepFirstKeys(entries []keyEntry) []keyEntry {
	slices.SortFunc(entries, func(a, b keyEntry) int { return o.Order.compareKeys(a.Item.key, b.Item.key) })
	return entries[:min(len(entries), o.MergeLimit)]
}

func (o *Operator) keepBestKeys(entries []keyEntry) []keyEntry {
	if o.K == 0 || len(entries) <= o.K {
		return entries
	}
	slices.SortFunc(entries, func(a, b keyEntry) int { return o.Order.compareGroups(a.Item.toGroup(), b.Item.toGroup()) })
	return entries[:o.K]
}

func (o *Operator) mergeKeys(reports [][]byte) (header, []keyEntry, error) {
	head, lists, err := openReports(reports)
	if err != nil {
		return head, nil, err
	}
	entries, err := o.sumKeys(lists)
	if o.Kind == FirstKeys {
		return head, o.keepFirstKeys(entries), err
	}
	entries = limitKeys(entries, o.MergeLimit, &head)
	return head, entries, err
}

// openKeyList returns a list without its compression, once there is memory for it beside entries of entryBytes. It may use *buffer.
func (o *Operator) openKeyList(buffer *[]byte, list []byte, entryBytes int) ([]byte, error) {
	if !o.Format.IsText {
		return list, o.coverKeys(entryBytes + len(list))
	}
	if err := o.coverKeys(entryBytes + wire.GetDecompressedSize(list)); err != nil {
		return nil, err
	}
	return wire.DecompressInto(buffer, list)
}

// sumKeys adds the entries of equal keys, and returns them in order of first appearance.
func (o *Operator) sumKeys(lists [][]byte) ([]keyEntry, error) {
	// A verification lists a few more than K keys, and most lists have the same ones.
	const maxExpectedCount = 4096
	expectedCount, entryBytes := min(2*o.K, maxExpectedCount), 0
	entries, indexes, buffer := make([]keyEntry, 0, expectedCount), make(map[value.Key]int, expectedCount), new([]byte)
	for _, list := range lists {
		list, err := o.openKeyList(buffer, list, entryBytes)
		if err != nil {
			return nil, err
		}
		reader := wire.NewReader(list)
		for reader.HasMore() {
			size := intKeySize
			if o.Format.IsText {
				size = reader.ReadCount()
			}
			key := reader.ReadFixed(size)
			index, isKnown := indexes[value.Key(key)]
			if !isKnown {
				index = len(entries)
				entries = append(entries, keyEntry{Item: listedKey{key: value.Key(key)}})
				indexes[entries[index].Item.key] = index
				entryBytes += len(key) + decodedKeyBytes/keyCopyCount
			}
			entry := &entries[index]
			entry.Item.total = entry.Item.total.Add(readTotal(reader))
			if o.hasKeyExcess() {
				entry.Excess = saturating.Add(entry.Excess, reader.ReadUint())
			}
		}
		if err := reader.Finish(); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// splitKeys merges lists into one report per piece of the request's range.
func (o *Operator) splitKeys(head header, lists [][]byte, count int) ([][]byte, error) {
	entries, err := o.sumKeys(lists)
	ends := make([]keyhash.Hash, count-1)
	for index := range ends {
		ends[index] = o.getBoundary(index+1, count)
	}
	pieces := make([][]byte, count)
	hashKey := o.Format.hashKey
	if o.Scale.IsSet() {
		scale := o.Scale.newScaler()
		hashKey = func(key value.Key) keyhash.Hash { return scale.hashKey(key.Int()) }
	}
	for _, entry := range entries {
		hash := hashKey(entry.Item.key)
		index := sort.Search(len(ends), func(i int) bool { return ends[i] > hash })
		writer := wire.Writer{Buffer: pieces[index]}
		o.writeKey(&writer, entry.Item.key, entry.Item.total, 0)
		pieces[index] = writer.Buffer
	}
	for index, piece := range pieces {
		pieces[index] = o.encodeKeyReport(head, piece)
	}
	return pieces, err
}
