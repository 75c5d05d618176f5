package summaryscan_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/summaryscan"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

var (
	timeColumn, objectColumn, urlColumn       = getColumn(0), getColumn(1), getColumn(2)
	sizeColumn, customerColumn, extremeColumn = getColumn(3), getColumn(4), getColumn(5)
	latencyColumn                             = getColumn(6)
)

func getColumn(index int) plan.Column {
	return plan.Column{ID: segmenttest.Columns[index].ID, Type: segmenttest.Columns[index].Type}
}

const (
	// firstDay makes the days span the Unix epoch, where division rounds the other way.
	firstDay      = -2
	customerCount = 12
	segmentCount  = 2
)

// history is one extent per day. Each batch is a segment, so that any range of batches is easy to cut out.
type history struct {
	t       *testing.T
	random  *rand.Rand
	key     plan.Column
	extents []*extent
	// isTidy means that there are no NULLs, no negative sizes, no stray times and no limits that leave out a part.
	isTidy bool
	// openCount counts the calls that reached segments.
	openCount atomic.Int64
	// remainingReads is the number of reads of summaries before one fails, or negative.
	remainingReads atomic.Int64
}

type extent struct {
	segments []*segment.Segment
	records  [][][]value.Value
	file     []byte
}

func runSeeds(t *testing.T, run func(*testing.T, *rand.Rand)) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(t, rand.New(rand.NewPCG(seed, 1)))
		})
	}
}

func draw[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func newHistory(t *testing.T, random *rand.Rand, isTidy bool) *history {
	h := &history{t: t, random: random, key: draw(random, urlColumn, objectColumn), isTidy: isTidy}
	h.remainingReads.Store(-1)
	model := recordModel{random: random, keyCount: 3000}
	options := summary.Options{MemoryBytes: 1 << 30, RecordsPerCluster: 1, RecordsPerCell: 1, RecordsPerKey: 1, ShortListKeys: 8, LongListKeys: 64}
	options.HistogramBytesPerRecord, options.HasKeyFilter = 16, true
	for day := range 4 {
		if model.day = int64(firstDay + day); !isTidy {
			model.keyCount, model.nullShare = draw(random, 20.0, 3000, 3000, 1e6), draw(random, 0, 0, 0.002, 0.3)
			model.extremeShift = draw(random, 0, 0, 55)
			model.negativeShare, model.strayShare = draw(random, 0, 0, 0.3), draw(random, 0, 0, 0.03)
			options.LongListKeys, options.MemoryBytes = draw(random, 2, 16, 64, 1024), draw[int64](random, 1<<30, 1<<30, 1<<18)
			options.RecordsPerCluster, options.HistogramBytesPerRecord = draw(random, 1, 1, 1, 1000), draw(random, 16.0, 16, 16, 0.1)
			options.HasKeyFilter = day > 0
		}
		h.extents = append(h.extents, h.newExtent(model, options, 1100))
	}
	return h
}

func (h *history) newExtent(model recordModel, options summary.Options, minRowCount int) *extent {
	e := &extent{}
	for range segmentCount {
		records := model.drawBatch(minRowCount + h.random.IntN(2000))
		if !h.isTidy && h.random.IntN(6) == 0 { // The column was added later.
			index := 1 + h.random.IntN(len(records.Vectors)-1)
			records.Vectors = slices.Delete(records.Vectors, index, index+1)
		}
		order := draw(h.random, schema.KeyOrder, schema.TimeOrder, schema.HybridOrder)
		layout := schema.Layout{Order: order, KeyColumn: h.key.ID, ClusterColumn: customerColumn.ID}
		e.segments = append(e.segments, segmenttest.Build(h.t, []*batch.Batch{records}, segment.Options{Layout: layout}))
		var rows [][]value.Value
		for _, row := range segmenttest.ListRows([]*batch.Batch{records}) {
			rows = append(rows, row)
		}
		e.records = append(e.records, rows)
	}
	var err error
	e.file, err = pagefile.Encode(nil, func(writer *pagefile.Writer) error { return summary.Build(h.t.Context(), writer, e.segments, options) })
	require.NoError(h.t, err)
	return e
}

type recordModel struct {
	random   *rand.Rand
	day      int64
	keyCount float64
	// extremeShift makes the extreme column a second measure, or one whose sums overflow an int64.
	extremeShift                         int
	nullShare, negativeShare, strayShare float64
}

func (m recordModel) drawBatch(rowCount int) *batch.Batch {
	records := batch.New(&schema.Table{Columns: segmenttest.Columns})
	for records.RowCount = 0; records.RowCount < rowCount; records.RowCount++ {
		object := int64(math.Pow(m.keyCount, m.random.Float64()))
		customer, size := object%customerCount, 1+object%7*100+m.random.Int64N(50)
		if object%5 == 0 { // Customers share these paths.
			customer = m.random.Int64N(customerCount)
		}
		if m.random.Float64() < m.negativeShare {
			size *= -2
		}
		cells := []any{
			// Pairs of objects have the same hash.
			m.drawTime(), keyhash.Unmix(keyhash.Mix(object/2)&^1 | uint64(object%2)), fmt.Sprint("/object/", object), size,
			formatCustomer(int(customer)), m.random.Int64N(200) << m.extremeShift, value.EncodeDouble(float64(m.random.IntN(400)-20) / 8),
		}
		for index, cell := range cells {
			// Some objects never have a size.
			if vector := &records.Vectors[index]; m.random.Float64() < m.nullShare || m.nullShare > 0.1 && index == 3 && object%9 == 2 {
				vector.AppendNull()
			} else if text, isText := cell.(string); isText {
				vector.AppendText([]byte(text))
			} else {
				vector.AppendNumber(cell.(int64))
			}
		}
	}
	return records
}

// drawTime often gives the first or the last microsecond of a cell.
func (m recordModel) drawTime() int64 {
	instant := m.day*calendar.Day + m.random.Int64N(288)*5*calendar.Minute + draw(m.random, 0, 5*calendar.Minute-1, m.random.Int64N(5*calendar.Minute))
	switch choice := m.random.Float64(); {
	case choice < m.strayShare:
		return instant + draw(m.random, m.random.Int64N(60)-30, 5000, -5000)*calendar.Day
	case choice > 0.95:
		return instant - calendar.Day
	}
	return instant
}

func formatCustomer(customer int) string { return fmt.Sprintf("c%02d", customer) }

// failingReader fails one read of a history's summaries.
type failingReader struct {
	io.ReaderAt
	history *history
}

func (r failingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.history.remainingReads.Add(-1) == -1 {
		return 0, io.ErrUnexpectedEOF
	}
	return r.ReaderAt.ReadAt(buffer, offset)
}

// newTask returns all extents. Unless the history is tidy, some have a retracted batch, or are read at an older snapshot.
func (h *history) newTask(filter *plan.Predicate) summaryscan.Task {
	task := summaryscan.Task{Filter: filter}
	for index, e := range h.extents {
		batches := snapshot.BatchRange{Extent: snapshot.ExtentID(index), Span: snapshot.Span{End: segmentCount}}
		file, err := pagefile.Open(pagefile.Config{Source: failingReader{bytes.NewReader(e.file), h}, Size: int64(len(e.file))}, nil)
		require.NoError(h.t, err)
		opened, _, err := summary.Open(file, nil)
		require.NoError(h.t, err)
		if !h.isTidy && h.random.IntN(8) == 0 {
			batches.Span, opened = draw(h.random, snapshot.Span{End: 1}, snapshot.Span{Start: 1, End: 2}), nil
		}
		task.Ranges, task.Summaries = append(task.Ranges, batches), append(task.Summaries, opened)
	}
	return task
}

func (h *history) newInput(ranges []snapshot.BatchRange, filter *plan.Predicate) (_ scan.Input, recordCount uint64) {
	h.openCount.Add(1)
	input := scan.Input{Filter: filter}
	for _, batches := range ranges {
		for _, each := range h.extents[batches.Extent].segments[batches.Start:batches.End] {
			input.Slices, recordCount = append(input.Slices, each.SliceAll()), recordCount+uint64(each.CountRows())
		}
	}
	return input, recordCount
}

// evaluateNaively returns the group rows of query on the records of task, and the number of those.
func (h *history) evaluateNaively(task summaryscan.Task, query plan.Query) (_ [][]value.Value, recordCount uint64) {
	var records [][]value.Value
	for _, batches := range task.Ranges {
		records = append(records, slices.Concat(h.extents[batches.Extent].records[batches.Start:batches.End]...)...)
	}
	query.Filter = task.Filter
	rows, err := plantest.ComputeSourceRows(&query, records)
	require.NoError(h.t, err)
	return rows, uint64(len(records))
}

func newWindow(start, end int64) plan.Predicate {
	return newIntervals(timeColumn, plan.Interval{Start: value.NewIntKey(start), End: value.NewIntKey(end)})
}

func newIntervals(column plan.Column, intervals ...plan.Interval) plan.Predicate {
	return plan.Predicate{Operator: plan.InIntervals, Column: column, Intervals: intervals}
}

func newCustomerFilter(customer int) plan.Predicate {
	return newIntervals(customerColumn, plan.NewPointInterval(value.Text, value.Key(formatCustomer(customer))))
}

func combine(operator plan.Operator, children ...plan.Predicate) *plan.Predicate {
	return &plan.Predicate{Operator: operator, Children: children}
}

func (h *history) drawFilter() *plan.Predicate {
	unit := draw(h.random, calendar.Day, calendar.Day, calendar.Day, calendar.Hour, 5*calendar.Minute, 1)
	start := firstDay*calendar.Day + h.random.Int64N(2*calendar.Day/unit)*unit
	window, customer := newWindow(start, start+(1+h.random.Int64N(3))*calendar.Day), h.random.IntN(customerCount+1)
	cutoff := *combine(plan.Or, newIntervals(timeColumn, plan.Interval{Start: value.NewIntKey(start)}), plan.Predicate{Operator: plan.IsNull, Column: timeColumn})
	hasNoCustomer, always := plan.Predicate{Operator: plan.IsNull, Column: customerColumn}, *combine(plan.And)
	return draw(h.random, nil, combine(plan.And, draw(h.random, window, window, cutoff, always), draw(h.random,
		always, always, always, always, newCustomerFilter(customer), newCustomerFilter(customer), newCustomerFilter(customer), hasNoCustomer,
		*combine(plan.Or, hasNoCustomer, newCustomerFilter(customer)),
		newIntervals(customerColumn, plan.Interval{Start: value.Key(formatCustomer(customer))}),
		*combine(plan.Or, window, newCustomerFilter(customer)),
		newIntervals(sizeColumn, plan.Interval{Start: value.NewIntKey(300)}),
	)), &window)
}
