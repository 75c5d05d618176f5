package daygroup

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// Reader computes the group numbers of the cells of one projection. It is not safe for concurrent use.
type Reader struct {
	keys   []keyReader
	groups []int64
}

type keyReader struct {
	*Key
	// column is -1 if all selected cells are in the key's first run.
	column int
	grid   dayscan.Grid
	null   int64
	// cache is a direct-mapped table of the digits of the column's values. It is nil if those are the digits.
	cache *[digitCacheSize]cachedDigit
	// hasLongRuns states that the column has the codes of a key, which ascend within a page and seldom repeat, so cache would miss.
	hasLongRuns bool
}

// digitCacheSize holds the 5-minute slots of more than three days without a conflict.
const digitCacheSize = 1024

type cachedDigit struct{ cell, digit int64 }

// NewReader requires HasKeys(target).
func (g *Grouping) NewReader(target *dayfile.Projection) *Reader {
	r := new(Reader)
	for index := range g.Keys {
		reader := keyReader{Key: &g.Keys[index], column: g.Keys[index].findColumn(target)}
		if reader.Values != nil && reader.column >= 0 {
			_, reader.grid = dayscan.FindFinestColumn(g.Day.File, target, reader.Source)
			reader.null, reader.cache = g.Day.GetNull(target.Columns[reader.column]), new([digitCacheSize]cachedDigit)
			reader.cache[0].cell = math.MaxInt64 // Like the zeros of the other entries, this value belongs to another entry.
			reader.hasLongRuns = target.Columns[reader.column].Kind == dayfile.CodeKind && reader.Source.Role == dayfile.KeyRole
		}
		r.keys = append(r.keys, reader)
	}
	return r
}

func (r *keyReader) computeDigit(cell int64) int64 {
	switch {
	case r.Values == nil:
		return cell
	case r.Source.HasNulls && cell == r.null || len(r.runDigits) == 0:
		return r.nullDigit
	case r.column < 0:
		return r.runDigits[0]
	}
	return r.runDigits[r.findRun(r.grid.GetBounds(cell).Min)]
}

// findRunEnd returns the end of the codes from code on that are in its run. It requires hasLongRuns.
func (r *keyReader) findRunEnd(code int64) int64 {
	if next := r.findRun(code) + 1; next < len(r.runStarts) && code < int64(r.Source.DistinctCount) {
		return r.runStarts[next]
	}
	return max(int64(r.Source.DistinctCount), code+1)
}

// ReadCommonGroup returns the group of all cells of page, if its bounds show that they have the same one.
func (r *Reader) ReadCommonGroup(page *projection.Page) (group int64, isCommon bool) {
	for index := range r.keys {
		key, bounds := &r.keys[index], projection.Range{}
		if key.column >= 0 {
			bounds = page.GetBounds(key.column)
		}
		if bounds.Min != bounds.Max && (!key.hasLongRuns || bounds.Max >= key.findRunEnd(bounds.Min)) {
			return 0, false
		}
		group = group*key.Radix + key.computeDigit(bounds.Min)
	}
	return group, true
}

// ReadGroups returns the group of each selected cell. The caller may overwrite the result, which is valid until the next call.
func (r *Reader) ReadGroups(page *projection.Page) []int64 {
	groups := slices.Grow(r.groups[:0], page.CountSelected())[:page.CountSelected()]
	r.groups = groups
	if len(r.keys) == 0 || r.keys[0].column < 0 || r.keys[0].cache != nil {
		clear(groups)
	}
	for index := range r.keys {
		switch key, radix := &r.keys[index], r.keys[index].Radix; {
		case key.column < 0:
			digit := key.computeDigit(0)
			for position, group := range groups {
				groups[position] = group*radix + digit
			}
		case key.cache == nil && index == 0:
			copy(groups, page.ReadColumn(key.column))
		case key.cache == nil:
			for position, code := range page.ReadColumn(key.column)[:len(groups)] {
				groups[position] = groups[position]*radix + code
			}
		case key.hasLongRuns:
			var start, end, digit int64
			for position, code := range page.ReadColumn(key.column)[:len(groups)] {
				if code < start || code >= end {
					start, end, digit = code, key.findRunEnd(code), key.computeDigit(code)
				}
				groups[position] = groups[position]*radix + digit
			}
		default:
			for position, cell := range page.ReadColumn(key.column)[:len(groups)] {
				cached := &key.cache[cell&(digitCacheSize-1)]
				if cached.cell != cell {
					*cached = cachedDigit{cell, key.computeDigit(cell)}
				}
				groups[position] = groups[position]*radix + cached.digit
			}
		}
	}
	return groups
}
