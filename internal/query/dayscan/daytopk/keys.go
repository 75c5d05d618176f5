package daytopk

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// exactTotal is the total of one key over all days.
type exactTotal struct {
	// recordCount and valueCount are exact, except that they may include excluded rows while sum is not 0.
	recordCount, valueCount int64
	sum                     value.Int128
}

func (t *exactTotal) addCells(cells cellTotal) {
	t.recordCount, t.valueCount, t.sum = t.recordCount+cells.recordCount, t.valueCount+cells.valueCount, t.sum.Add(value.NewInt128(cells.sum))
}

func (t *exactTotal) getTotal() aggregate.Total {
	return aggregate.Total{Sum: t.sum, Valid: t.valueCount > 0}
}

// keyMap holds totals by value.Key. It is not safe for concurrent use.
type keyMap struct {
	// keys numbers the elements of totals.
	keys      keyindex.Index
	totals    []exactTotal
	memory    *memory.Allowance
	byteCount int64
}

func newKeyMap(ctx context.Context) *keyMap { return &keyMap{memory: memory.NewAllowance(ctx)} }

// findTotal inserts key if it is new. The result is valid until the next insertion.
func (m *keyMap) findTotal(key []byte) *exactTotal {
	number, isNew := m.keys.Add(key)
	if isNew {
		const bytesPerKey = 128
		m.totals, m.byteCount = append(m.totals, exactTotal{}), m.byteCount+bytesPerKey+int64(len(key))
		segment.RaiseReadError(m.memory.Cover(m.byteCount))
	}
	return &m.totals[number]
}

// removeEmpty removes the keys without a record, and renumbers the others.
func (m *keyMap) removeEmpty() {
	isEmpty := func(total exactTotal) bool { return total.recordCount == 0 }
	if !slices.ContainsFunc(m.totals, isEmpty) {
		return
	}
	var kept keyindex.Index
	for number, total := range m.totals {
		if !isEmpty(total) {
			kept.Add(m.keys.GetKey(number))
		}
	}
	m.keys, m.totals = kept, slices.DeleteFunc(m.totals, isEmpty)
}

// sortNumbers returns the numbers of the keys, in ascending order of the keys.
func (m *keyMap) sortNumbers() []int {
	numbers := make([]int, len(m.totals))
	for number := range numbers {
		numbers[number] = number
	}
	slices.SortFunc(numbers, func(a, b int) int { return bytes.Compare(m.keys.GetKey(a), m.keys.GetKey(b)) })
	return numbers
}

// addDayKeys adds, for each day, totals of keys other than NULL. Equal hashes prove nothing, so it reads the keys.
func (t *Totals) addDayKeys(keys *keyMap, byDay [][]keyTotal) {
	var mu sync.Mutex
	t.forEachDay(func(index int, day *tierReader) {
		day.scanTexts(byDay[index], func(total *keyTotal, key []byte) {
			cpu.Lock(t.ctx, &mu)
			defer mu.Unlock()
			keys.findTotal(key).addCells(total.cellTotal)
		})
	})
}

// ScanKeys implements topk.Source.
func (t *Totals) ScanKeys(ranges []keyhash.Range, visit func(key []byte, total aggregate.Total)) {
	t.lock()
	defer t.mu.Unlock()
	keys := t.sumKeys(ranges)
	defer keys.memory.Release()
	for _, number := range keys.sortNumbers() {
		visit(keys.keys.GetKey(number), keys.totals[number].getTotal())
	}
}

// sumKeys returns the keys whose hashes lie in ranges, and that have a matching record.
func (t *Totals) sumKeys(ranges []keyhash.Range) *keyMap {
	keys, selected := newKeyMap(t.ctx), keyhash.NewRangeSet(ranges)
	t.addDayKeys(keys, t.findDayKeys(ranges, &selected))
	if len(t.excluded.rows) > 0 {
		keys.subtractExcluded(t.weight, func(kind excludedKind, pending []string, visit func([]byte, aggregate.Total)) {
			for _, scan := range t.excluded.listScans(kind, t.openScan) {
				scan.WithContext(t.ctx).ScanKeys(t.listHashRanges(pending), visit)
			}
		})
	}
	for _, rows := range t.added {
		rows.WithContext(t.ctx).ScanKeys(ranges, func(key []byte, added aggregate.Total) {
			total := keys.findTotal(key)
			if total.sum = total.sum.Add(added.Sum); added.Valid {
				total.valueCount++
			}
		})
	}
	return keys
}

// listHashRanges returns a range for the hash of each of keys.
func (t *Totals) listHashRanges(keys []string) []keyhash.Range {
	hashes := make([]keyhash.Hash, len(keys))
	for index, key := range keys {
		hashes[index] = hashKey(t.task.Hasher, t.key.Type, []byte(key))
	}
	return convertHashes(hashes)
}

// convertHashes returns a range for each of hashes, which it reorders, in ascending order.
func convertHashes(hashes []keyhash.Hash) []keyhash.Range {
	slices.Sort(hashes)
	ranges := make([]keyhash.Range, 0, len(hashes))
	for _, hash := range slices.Compact(hashes) {
		ranges = append(ranges, keyhash.Range{Start: hash, End: hash + 1})
	}
	return ranges
}
