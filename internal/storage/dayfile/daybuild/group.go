package daybuild

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// A record is a cell as the sort sees it: its group columns packed into a few words, which compare
// as unsigned numbers in the order of the cells, and then one word for each aggregate.
type recordLayout struct {
	fields       []field
	keyWordCount int
	// operations has one element for each aggregate.
	operations []operation
}

// field is the bits of one group column, as differences from base. It lies within one word.
type field struct {
	word         int
	shift, width uint
	base         int64
}

type operation uint8

const (
	addOperation operation = iota
	minOperation
	maxOperation
)

func (o operation) apply(a, b int64) int64 {
	switch o {
	case addOperation:
		return a + b
	case minOperation:
		return min(a, b)
	default:
		return max(a, b)
	}
}

func (l *recordLayout) countWords() int { return l.keyWordCount + len(l.operations) }

// getRange returns bounds on the values of a group column.
func (b *builder) getRange(column dayfile.Column) projection.Range {
	source := b.FindSource(column.Source)
	var bounds projection.Range
	switch column.Kind {
	case dayfile.TierKind:
		return projection.Range{Max: dayfile.TierCount - 1}
	case dayfile.HashKind, dayfile.HashPrefixKind:
		return projection.Range{Max: 1<<(keyhash.Bits-column.Shift) - 1}
	case dayfile.SoleClusterKind:
		return projection.Range{Min: dayfile.SeveralClusters, Max: int64(source.DistinctCount)}
	case dayfile.ValueKind:
		bounds.Min = source.Min
	case dayfile.BucketKind:
		bounds.Min = b.GetBucket(column, source.Min)
	case dayfile.TimeSlotKind:
		bounds.Min = dayfile.GetTimeSlot(source.Min, column.Width)
	default:
	}
	bounds.Max = b.GetNull(column)
	return bounds
}

func (b *builder) newRecordLayout(cells stream) *recordLayout {
	layout, freeBits := &recordLayout{}, uint(0)
	for _, column := range cells.Columns[:cells.groupColumnCount] {
		bounds := b.getRange(column)
		width := uint(bits.Len64(uint64(bounds.Max - bounds.Min)))
		if width > freeBits || layout.keyWordCount == 0 {
			layout.keyWordCount, freeBits = layout.keyWordCount+1, 64
		}
		freeBits -= width
		layout.fields = append(layout.fields, field{word: layout.keyWordCount - 1, shift: freeBits, width: width, base: bounds.Min})
	}
	// A word's unused bits become its high ones, where they cost nothing in a packed run.
	for index, unusedBits := len(layout.fields)-1, uint(0); index >= 0; index-- {
		if index == len(layout.fields)-1 || layout.fields[index].word != layout.fields[index+1].word {
			unusedBits = layout.fields[index].shift
		}
		layout.fields[index].shift -= unusedBits
	}
	for _, column := range cells.Columns[cells.groupColumnCount:] {
		switch {
		case isAdditive(column):
			layout.operations = append(layout.operations, addOperation)
		case column.Kind == dayfile.MinKind:
			layout.operations = append(layout.operations, minOperation)
		default:
			layout.operations = append(layout.operations, maxOperation)
		}
	}
	return layout
}

// recordBatch is records with one buffer for each word.
type recordBatch struct {
	words []*intpack.Buffer
	count int
}

func (l *recordLayout) newBatch() *recordBatch {
	return &recordBatch{words: intpack.TakeBuffers(l.countWords())}
}

func (b *recordBatch) release() { intpack.ReleaseBuffers(b.words...) }

func (l *recordLayout) pack(cells cellBatch, records *recordBatch) {
	records.count = len(cells.ReadColumn(0))
	for _, words := range records.words[:l.keyWordCount] {
		clear(words[:records.count])
	}
	for column, f := range l.fields {
		words := records.words[f.word][:records.count]
		for index, number := range cells.ReadColumn(column)[:len(words)] {
			words[index] |= (number - f.base) << (f.shift % 64)
		}
	}
	for index, words := range records.words[l.keyWordCount:] {
		copy(words[:], cells.ReadColumn(len(l.fields)+index))
	}
}

// unpack sets cells, whose group columns are buffers.
func (l *recordLayout) unpack(records *recordBatch, buffers []*intpack.Buffer, cells columnBatch) {
	for column, f := range l.fields {
		values, mask := buffers[column][:records.count], int64(1)<<f.width-1
		for index, word := range records.words[f.word][:len(values)] {
			values[index] = f.base + int64(uint64(word)>>(f.shift%64))&mask
		}
		cells[column] = values
	}
	for index, words := range records.words[l.keyWordCount:] {
		cells[len(l.fields)+index] = words[:records.count]
	}
}

// combiner merges the neighbors that have equal keys in a sorted sequence of records.
type combiner struct {
	layout *recordLayout
	// pending holds combined records. The last one may continue in the next input.
	pending *recordBatch
	emit    func(*recordBatch)
	// targets holds the index in pending of each record of the input.
	targets [intpack.MaxCount]uint16
}

func newCombiner(layout *recordLayout, emit func(*recordBatch)) *combiner {
	return &combiner{layout: layout, pending: layout.newBatch(), emit: emit}
}

func (c *combiner) addBatch(records *recordBatch) {
	for start := 0; start < records.count; {
		end := min(records.count, start+intpack.MaxCount-c.pending.count)
		// A batch is emitted before it is full, because it would take its last records a few at a time.
		if c.addRecords(records, start, end); c.pending.count > intpack.MaxCount*7/8 {
			c.pending.count--
			c.emit(c.pending)
			for _, words := range c.pending.words {
				words[0] = words[c.pending.count]
			}
			c.pending.count = 1
		}
		start = end
	}
}

// addRecords works on one word at a time, and has no branch that depends on the data. pending has room for all the records.
func (c *combiner) addRecords(records *recordBatch, start, end int) {
	targets, first := c.targets[:end-start], c.pending.count
	clear(targets)
	for word, keys := range records.words[:c.layout.keyWordCount] {
		previous := ^keys[start]
		if first > 0 {
			previous = c.pending.words[word][first-1]
		}
		for index, key := range keys[start:end] {
			difference := uint64(key ^ previous)
			targets[index], previous = targets[index]|uint16((difference|-difference)>>63), key
		}
	}
	last := uint16(first - 1)
	for index, isNew := range targets {
		last += isNew
		targets[index] = last
	}
	c.pending.count = int(last) + 1
	for word, input := range records.words {
		output := c.pending.words[word]
		if word < c.layout.keyWordCount {
			for index, target := range targets {
				output[target] = input[start+index]
			}
		} else {
			c.layout.operations[word-c.layout.keyWordCount].accumulate(output, first, c.pending.count, targets, input[start:end])
		}
	}
}

// accumulate applies each of input to the element of output that targets names. The elements in [start, end) are new.
func (o operation) accumulate(output *intpack.Buffer, start, end int, targets []uint16, input []int64) {
	identity := [...]int64{addOperation: 0, minOperation: 1<<63 - 1, maxOperation: -1 << 63}[o]
	for index := start; index < end; index++ {
		output[index] = identity
	}
	for index, target := range targets {
		output[target] = o.apply(output[target], input[index])
	}
}

// finish emits the remaining records. No call may follow.
func (c *combiner) finish() {
	if c.pending.count > 0 {
		c.emit(c.pending)
	}
	c.pending.release()
}

// groupStream returns cells in the order of their group columns, with one cell for each group.
func (b *builder) groupStream(cells stream) stream {
	grouped := stream{Projection: cells.Projection, groupColumnCount: cells.groupColumnCount}
	grouped.SortColumnCount = cells.groupColumnCount
	grouped.produce = func(emit func(cellBatch)) {
		layout := b.newRecordLayout(cells)
		input, buffers, output := layout.newBatch(), intpack.TakeBuffers(len(layout.fields)), make(columnBatch, len(cells.Columns))
		defer input.release()
		defer intpack.ReleaseBuffers(buffers...)
		produceRecords := func(add func(*recordBatch)) {
			cells.produce(func(batch cellBatch) {
				layout.pack(batch, input)
				add(input)
			})
		}
		result := newCombiner(layout, func(records *recordBatch) {
			layout.unpack(records, buffers, output)
			emit(output)
		})
		if !cells.needsSort() {
			produceRecords(result.addBatch)
		} else {
			b.sortRecords(layout, cells.CellCount, produceRecords, result.addBatch)
		}
		result.finish()
	}
	return grouped
}
