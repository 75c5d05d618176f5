package daytopk

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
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

// keyMap holds totals by value.Key. Its method findTotal is not safe for concurrent use.
type keyMap struct {
	totals    map[string]*exactTotal
	memory    *memory.Allowance
	byteCount int64
}

func newKeyMap(ctx context.Context) *keyMap {
	return &keyMap{totals: map[string]*exactTotal{}, memory: memory.NewAllowance(ctx)}
}

// findTotal inserts key if it is new.
func (m *keyMap) findTotal(key []byte) *exactTotal {
	total := m.totals[string(key)]
	if total == nil {
		const bytesPerKey = 128
		m.byteCount += bytesPerKey + int64(len(key))
		segment.RaiseReadError(m.memory.Cover(m.byteCount))
		total = new(exactTotal)
		m.totals[string(key)] = total
	}
	return total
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
	for _, key := range slices.Sorted(maps.Keys(keys.totals)) {
		visit([]byte(key), keys.totals[key].getTotal())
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
