package sql

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// lookupKeys states how the rows of a lookup are found. Its expressions read one of those rows.
type lookupKeys struct {
	// Equal are the keys that equal the leading probes.
	Equal []*expression.Node
	// If Network is set, it contains the last probe. Otherwise, if Lower and Upper are set, they enclose it.
	Network, Lower, Upper *rangeBound
}

// rangeBound is one end of a range.
type rangeBound struct {
	Node *expression.Node
	// IsStrict excludes the bound itself. With IsOpenIfNull, a NULL bound excludes nothing instead of everything.
	IsStrict, IsOpenIfNull bool
}

func (k *lookupKeys) hasRange() bool { return k.Network != nil || k.Lower != nil }

func (k *lookupKeys) listNodes() []*expression.Node {
	nodes := slices.Clone(k.Equal)
	for _, bound := range []*rangeBound{k.Network, k.Lower, k.Upper} {
		if bound != nil {
			nodes = append(nodes, bound.Node)
		}
	}
	return nodes
}

// lookup is the rows of one side of a join, encoded so that an expression can search them on any node.
//
// An element of keys is a slot: one distinct key, or one range in which the same rows match. If no slot has several rows,
// each of columns has an element for each slot. Otherwise each has one for each row, and rowLists has the rows of each slot.
type lookup struct {
	keys, rowLists *attachment.Attachment
	columns        []*attachment.Attachment
	// repeatedKey describes the key of a slot with the most rows, if rowLists is set.
	repeatedKey string
	// origins describes each of columns. It is nil for a cached lookup, of whose table nothing has expired.
	origins []timeOrigin
}

// newEmptyLookup returns the lookup of a dry run. Its columns differ in their digests, so that no two are the same expression.
func newEmptyLookup(origins []timeOrigin) *lookup {
	empty := &lookup{keys: new(expression.ListWriter).Finish(), origins: origins}
	for index := range origins {
		var writer expression.ListWriter
		writer.Append(value.NewInt(int64(index)))
		empty.columns = append(empty.columns, writer.Finish())
	}
	return empty
}

// computeLookup runs r, and indexes its rows by keys.
func (b *binder) computeLookup(r *relation, keys *lookupKeys) *lookup {
	var rows [][]value.Value
	var origins []timeOrigin
	var cacheKey lookupCacheKey
	if r.isRecords() && b.Err == nil && !b.isDryRun {
		var query *plan.Query
		query, origins = b.planQuery(r, readsLookup)
		cacheKey = newLookupCacheKey(query, b.tables[query.Table], keys)
		if cached := b.Lookups.find(cacheKey); cached != nil && b.Err == nil {
			if b.checkStatement != nil {
				b.Fail(b.checkStatement())
			}
			b.registerSubquery(query)
			return cached
		}
		rows = b.runSubquery(query)
	} else {
		rows, origins = b.materialize(r, readsLookup)
	}
	if b.Err == nil && slices.ContainsFunc(keys.listNodes(), func(key *expression.Node) bool { return findOrigin(key, origins) != unrelatedToTime }) {
		b.failExpired()
	}
	if b.Err != nil || b.isDryRun {
		return newEmptyLookup(origins)
	}
	built := (&lookupBuilder{binder: b, keys: keys, rows: rows, allowance: memory.NewAllowance(b.ctx)}).buildLookup(len(r.columns))
	if b.Err == nil {
		b.Lookups.put(cacheKey, built)
	}
	built.origins = origins
	return built
}

// newExpiredColumn replaces a time of a partly expired table in a lookup, whose constants have no origin that the retention check could follow.
// checkExpiredColumns refuses each step that reads one.
func newExpiredColumn(columnType value.Type) *expression.Node {
	return expression.NewFailure(columnType, "a time of a partly expired table is not supported in the lookup of a JOIN")
}

func (b *binder) checkExpiredColumns(steps []plan.Step) {
	isExpired := func(node *expression.Node) bool {
		return node.IsCall(expression.Failure) && node.Equal(newExpiredColumn(node.Type))
	}
	for index := 0; index < len(steps) && b.expiringTables != nil; index++ {
		if slices.ContainsFunc(steps[index].ListExpressions(), func(node *expression.Node) bool { return node.Contains(isExpired) }) {
			b.failExpired()
		}
	}
}

// matchBytes is the memory of an element of a list of rows that grows by doubling.
const matchBytes = 8

// maxLookupMatches bounds the sum of the rows of all slots, which overlapping ranges make quadratic.
const maxLookupMatches = 16 * plan.MaxLookupRows

// errExcessOverlap is in the chain of the error for a lookup beyond maxLookupMatches. Only the rows decide that, and not the memory.
var errExcessOverlap = errors.New("the ranges of a JOIN overlap too much")

// lookupBuilder turns rows into a lookup. It keeps its first error in the binder.
type lookupBuilder struct {
	*binder
	keys      *lookupKeys
	rows      [][]value.Value
	allowance *memory.Allowance
	byteCount int64

	// The rows of slot n are matches[slotEnds[n-1]:slotEnds[n]], in ascending order.
	matches, slotEnds []int32
	slotKeys          expression.ListWriter
}

// keyEvent states that a row matches from key on or, if isEnd, only before it.
type keyEvent struct {
	key   string
	row   int32
	isEnd bool
}

func (l *lookupBuilder) reserve(byteCount int) {
	l.byteCount += int64(byteCount)
	l.Fail(l.allowance.Cover(l.byteCount))
}

// keepOnly returns all reserved memory but byteCount.
func (l *lookupBuilder) keepOnly(byteCount int) {
	l.allowance.Release()
	l.byteCount = 0
	l.reserve(byteCount)
}

func (l *lookupBuilder) appendElement(writer *expression.ListWriter, element value.Value) {
	const offsetBytes, copyCount = 4, 3 // The buffer grows by doubling, and is copied at its end.
	if l.reserve(copyCount * (offsetBytes + len(element.Key))); l.Err == nil && !writer.Append(element) {
		l.Fail(newTooLargeError("a column on the smaller side of a JOIN has more than %d bytes", expression.MaxListBytes))
	}
}

func (l *lookupBuilder) buildLookup(columnCount int) *lookup {
	events := l.listEvents()
	l.Fail(cpu.SortFunc(l.ctx, events, func(a, b keyEvent) int { return cmp.Or(strings.Compare(a.key, b.key), cmp.Compare(a.row, b.row)) }))
	if l.keys.hasRange() {
		l.checkOverlap(events)
	}
	l.addSlots(events)
	built := &lookup{keys: l.slotKeys.Finish()}
	l.slotKeys = expression.ListWriter{}
	l.keepOnly(len(built.keys.Content) + matchBytes*(len(l.matches)+len(l.slotEnds)))
	maxMatchCount, repeatedRow := 0, int32(0)
	for slot := range l.slotEnds {
		if rows := l.listMatches(slot); len(rows) > maxMatchCount {
			maxMatchCount, repeatedRow = len(rows), rows[0]
		}
	}
	if maxMatchCount > 1 {
		built.repeatedKey, built.rowLists = l.describeKey(l.rows[repeatedRow]), l.encodeRowLists()
	}
	for column := range columnCount {
		if l.Fail(cpu.Yield(l.ctx)); l.Err != nil {
			return newEmptyLookup(make([]timeOrigin, columnCount))
		}
		reservedBytes := int(l.byteCount)
		built.columns = append(built.columns, l.encodeColumn(column, built.rowLists == nil))
		l.keepOnly(reservedBytes + len(built.columns[column].Content))
	}
	return built
}

// newReader returns the function that evaluates node on a row.
func (l *lookupBuilder) newReader(node *expression.Node) func([]value.Value) value.Value {
	program, err := expression.CompileContext(l.ctx, node.TrimRelabeling())
	l.Fail(err)
	return func(row []value.Value) (cell value.Value) {
		if l.Err == nil {
			cell, l.Err = program.EvaluateRow(row)
		}
		return cell
	}
}

// listEvents omits the rows that no probe can match. Without a range, each other row has one event.
func (l *lookupBuilder) listEvents() (events []keyEvent) {
	const eventBytes = 32
	readers, readRange := mapSlice(l.keys.Equal, l.newReader), l.newRangeReader()
	events = make([]keyEvent, 0, len(l.rows)*int(1+value.EncodeBoolean(readRange != nil)))
	var prefix []byte
	for index := 0; index < len(l.rows) && l.Err == nil; index++ {
		row, hasNull := l.rows[index], false
		prefix = prefix[:0]
		for position, read := range readers {
			switch cell, keyType := read(row), l.keys.Equal[position].Type; {
			case !cell.Valid:
				hasNull = true
			case position == len(readers)-1 && readRange == nil:
				prefix = expression.AppendLastKey(prefix, keyType, cell.Key)
			default:
				prefix = expression.AppendKeyPrefix(prefix, keyType, cell.Key)
			}
		}
		switch l.Fail(cpu.Yield(l.ctx)); {
		case hasNull:
		case readRange == nil:
			events = append(events, keyEvent{key: string(prefix), row: int32(index)})
			l.reserve(eventBytes + len(prefix))
		default:
			if start, end := readRange(row); start < end {
				events = append(events, keyEvent{key: string(prefix) + start, row: int32(index)}, keyEvent{string(prefix) + end, int32(index), true})
				l.reserve(2*(eventBytes+len(prefix)) + len(start) + len(end))
			}
		}
	}
	return events
}

// newRangeReader returns the function that gives the last key parts with start <= part < end that a row matches, or nil if there is no range.
func (l *lookupBuilder) newRangeReader() func([]value.Value) (start, end string) {
	const belowAll, aboveAll = string(rune(expression.LastKeyMarker)), string(rune(expression.LastKeyMarker + 1))
	if bound := l.keys.Network; bound != nil {
		read := l.newReader(bound.Node)
		return func(row []value.Value) (start, end string) {
			if network := read(row); network.Valid {
				if subnets := newSubnetSet(network.Key.Inet(), bound.IsStrict); subnets != nil {
					return belowAll + string(subnets[0].Start), belowAll + string(subnets[0].End)
				}
			}
			return "", ""
		}
	}
	if l.keys.Lower == nil {
		return nil
	}
	newBoundReader := func(bound *rangeBound, isAfterKey bool, open, closed string) func([]value.Value) string {
		read := l.newReader(bound.Node)
		return func(row []value.Value) string {
			switch cell := read(row); {
			case !cell.Valid && bound.IsOpenIfNull:
				return open
			case !cell.Valid:
				return closed
			case isAfterKey:
				return string(append(expression.AppendLastKey(nil, bound.Node.Type, cell.Key), 0))
			default:
				return string(expression.AppendLastKey(nil, bound.Node.Type, cell.Key))
			}
		}
	}
	readStart := newBoundReader(l.keys.Lower, l.keys.Lower.IsStrict, belowAll, aboveAll)
	readEnd := newBoundReader(l.keys.Upper, !l.keys.Upper.IsStrict, aboveAll, belowAll)
	return func(row []value.Value) (start, end string) { return readStart(row), readEnd(row) }
}

// checkOverlap enforces maxLookupMatches before any match is reserved. events are sorted.
func (l *lookupBuilder) checkOverlap(events []keyEvent) {
	activeCount, matchCount := 0, 0
	for index := 0; index < len(events) && l.Err == nil; index++ {
		event := events[index]
		if event.isEnd {
			activeCount--
		} else {
			activeCount++
		}
		if index+1 == len(events) || events[index+1].key != event.key {
			matchCount += activeCount
		}
		if matchCount > maxLookupMatches {
			l.Fail(newTooLargeError("%w: %d rows match at the key %s", errExcessOverlap, activeCount, l.describeKey(l.rows[event.row])))
		}
	}
}

// addSlots adds a slot for each distinct key of events, which are sorted.
func (l *lookupBuilder) addSlots(events []keyEvent) {
	var active, previous []int32
	pacer := cpu.NewPacer(l.ctx)
	for start, end := 0, 0; start < len(events) && l.Err == nil; start = end {
		for end < len(events) && events[end].key == events[start].key {
			end++
		}
		event := events[end-1]
		active, previous = applyEvents(previous[:0], active, events[start:end]), active
		l.Fail(pacer.AddSteps(end - start + len(active)))
		l.appendElement(&l.slotKeys, value.Value{Key: value.Key(event.key), Valid: len(active) > 0})
		l.matches = append(l.matches, active...)
		l.slotEnds = append(l.slotEnds, int32(len(l.matches)))
		l.reserve(matchBytes * (len(active) + 1))
		if !l.keys.hasRange() {
			active = active[:0]
		}
	}
}

// applyEvents appends to result the ascending rows that match after events, which have one key and ascending rows. active has those before them.
func applyEvents(result, active []int32, events []keyEvent) []int32 {
	for _, event := range events {
		position, _ := slices.BinarySearch(active, event.row)
		result, active = append(result, active[:position]...), active[position:]
		if event.isEnd {
			active = active[1:]
		} else {
			result = append(result, event.row)
		}
	}
	return append(result, active...)
}

func (l *lookupBuilder) listMatches(slot int) []int32 {
	if slot == 0 {
		return l.matches[:l.slotEnds[0]]
	}
	return l.matches[l.slotEnds[slot-1]:l.slotEnds[slot]]
}

func (l *lookupBuilder) describeKey(row []value.Value) string {
	return "(" + strings.Join(mapSlice(l.keys.listNodes(), func(node *expression.Node) string {
		return syntax.Abbreviate(expression.NewConstant(node.Type, l.newReader(node)(row)).Describe(nil))
	}), ", ") + ")"
}

func (l *lookupBuilder) encodeRowLists() *attachment.Attachment {
	var writer expression.ListWriter
	pacer := cpu.NewPacer(l.ctx)
	for slot := 0; slot < len(l.slotEnds) && l.Err == nil; slot++ {
		l.Fail(pacer.AddSteps(1 + len(l.listMatches(slot))))
		rows := mapSlice(l.listMatches(slot), func(row int32) value.Value { return value.NewInt(int64(row)) })
		l.appendElement(&writer, value.New(value.NewArrayKey(rows)))
	}
	return writer.Finish()
}

func (l *lookupBuilder) encodeColumn(column int, isBySlot bool) *attachment.Attachment {
	var writer expression.ListWriter
	for index := 0; !isBySlot && index < len(l.rows); index++ {
		l.appendElement(&writer, l.rows[index][column])
	}
	for slot := 0; isBySlot && slot < len(l.slotEnds); slot++ {
		var cell value.Value
		if rows := l.listMatches(slot); len(rows) > 0 {
			cell = l.rows[rows[0]][column]
		}
		l.appendElement(&writer, cell)
	}
	return writer.Finish()
}
