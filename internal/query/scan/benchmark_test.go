//go:build unix

package scan_test

import (
	"flag"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/query/scan/rankscan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/query/scan/topkscan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

var (
	taskCount         = flag.Int("tasks", 24, "number of tasks that a benchmark rotates through, so that each is cache-cold")
	taskRows          = flag.Int("task-rows", 1_000_000, "records per task")
	largeSegmentCount = flag.Int("large-segments", 1, "large segments per task, which also has three small ones")
	liveSegmentCount  = flag.Int("live-segments", 0, "further segments of 48 records per task, as live ingest leaves them")
	candidateCount    = flag.Int("candidates", 300, "hashes that a top-k search verifies")
	threadCount       = flag.Int("threads", 1, "Input.Parallelism")
	rowOrder          = flag.Int("row-order", 0, "schema.RowOrder")
)

// benchmarkData is the tasks of one workload.
type benchmarkData struct {
	*workload.Dataset
	tasks [][]segment.Slice
}

func loadBenchmarkData(b *testing.B, preset string) *benchmarkData {
	spec, err := workload.NewSpec(preset, *taskCount, *taskRows)
	require.NoError(b, err)
	spec.UnevenShards, spec.LateShare = false, 0.01
	dataset, err := workload.NewDataset(spec)
	require.NoError(b, err)
	var bounds []int
	for index := range *largeSegmentCount {
		bounds = append(bounds, index*(*taskRows-26_000) / *largeSegmentCount)
	}
	bounds = append(bounds, *taskRows-26_000, *taskRows-6000, *taskRows-1000)
	for index := range *liveSegmentCount + 1 {
		bounds = append(bounds, *taskRows-48*(*liveSegmentCount-index))
	}
	data := &benchmarkData{Dataset: dataset, tasks: make([][]segment.Slice, *taskCount)}
	for task := range data.tasks {
		data.tasks[task] = make([]segment.Slice, len(bounds)-1)
	}
	scan.RunParallel(b.Context(), *taskCount*(len(bounds)-1), 4, func(index int) {
		task, position := index%*taskCount, index / *taskCount
		batches := []*batch.Batch{dataset.GenerateBatch(task, bounds[position], bounds[position+1])}
		built := segmenttest.Build(b, batches, segment.Options{Layout: schema.Layout{Order: schema.RowOrder(*rowOrder)}})
		data.tasks[task][position] = segment.Slice{Segment: built, EndBatch: 1}
	})
	return data
}

func (d *benchmarkData) getColumn(id schema.ColumnID) plan.Column {
	return plan.Column{ID: id, Type: d.GetTable().Columns[id-1].Type}
}

func (d *benchmarkData) newInterval(id schema.ColumnID, start, end value.Key) plan.Predicate {
	return plan.Predicate{Operator: plan.InIntervals, Column: d.getColumn(id), Intervals: []plan.Interval{{Start: start, End: end}}}
}

type namedFilter struct {
	name   string
	filter *plan.Predicate
}

func (d *benchmarkData) listFilters() []namedFilter {
	newWindow := func(startHour, endHour int64) plan.Predicate {
		const offset = workload.StartTime + workload.Hour/3
		return d.newInterval(workload.TimeColumn, value.NewIntKey(offset+startHour*workload.Hour), value.NewIntKey(offset+endHour*workload.Hour))
	}
	newCustomer := func(customer uint16) plan.Predicate {
		if d.Spec.KeyType == workload.URLKeys {
			name := value.Key(d.GetColumn(workload.CustomerColumn).FormatValue(int64(customer)))
			return d.newInterval(workload.CustomerColumn, name, name+"\x00")
		}
		return d.newInterval(workload.CustomerColumn, value.NewIntKey(int64(customer)), value.NewIntKey(int64(customer)+1))
	}
	and := func(children ...plan.Predicate) *plan.Predicate {
		return &plan.Predicate{Operator: plan.And, Children: children}
	}
	filters := []namedFilter{
		{"all", nil},
		{"1h", and(newWindow(7, 8))},
		{"12h", and(newWindow(12, 24))},
		{"20h", and(newWindow(2, 22))},
		{"customer", and(newCustomer(workload.TypicalCustomer))},
		{"busy+20h", and(newCustomer(0), newWindow(2, 22))},
		{"size+20h", and(d.newInterval(workload.ValueColumn, value.NewIntKey(20_000), ""), newWindow(2, 22))},
	}
	if d.Spec.KeyType == workload.URLKeys {
		filters = append(filters, namedFilter{"prefix+20h", and(d.newInterval(workload.KeyColumn, "/images/", "/images0"), newWindow(2, 22))})
	}
	return filters
}

// runTopK makes the calls of a search: a list of heavy hitters, and, unless limit is
// that of a mode, a threshold and a lookup of candidates with their keys.
func (d *benchmarkData) runTopK(b *testing.B, input scan.Input, weight plan.Column, limit int, candidates []keyhash.Range) {
	totals, err := topkscan.NewTotals(b.Context(), input, d.getColumn(workload.KeyColumn), weight)
	require.NoError(b, err)
	defer totals.Close()
	residual := totals.FindResidual(limit, 1+limit/16)
	totals.ScanBounds(scantest.AllHashes, residual, func([]topk.Entry) {})
	if candidates != nil {
		totals.ScanBounds(scantest.AllHashes, max(residual/4, 1), func([]topk.Entry) {})
		totals.ScanKeys(candidates, func([]byte, aggregate.Total) {})
	}
}

// listCandidates returns the hashes of the top keys of task 0.
func (d *benchmarkData) listCandidates(b *testing.B) (candidates []keyhash.Range) {
	totals, err := topkscan.NewTotals(b.Context(), scan.Input{Slices: d.tasks[0]}, d.getColumn(workload.KeyColumn), plan.Column{})
	require.NoError(b, err)
	defer totals.Close()
	totals.ScanBounds(scantest.AllHashes, totals.FindResidual(*candidateCount, 0), func(entries []topk.Entry) {
		for _, entry := range entries {
			candidates = append(candidates, keyhash.Range{Start: entry.Hash, End: entry.Hash + 1})
		}
	})
	return candidates
}

func (d *benchmarkData) runMedian(b *testing.B, input scan.Input) {
	values, err := rankscan.NewValues(b.Context(), input, d.getColumn(workload.ValueColumn))
	require.NoError(b, err)
	defer values.Close()
	// These are the three rounds of a task among 1,000.
	values.SampleAll(32, 1)
	newBracket := func(width int64) rank.Bracket {
		return rank.Bracket{Low: value.NewInt(21_000 - width), High: value.NewInt(21_000 + width)}
	}
	values.ReadBrackets([]rank.BracketRequest{{Bracket: newBracket(768), BucketWidth: 40}}, 1)
	values.ReadBrackets([]rank.BracketRequest{{Bracket: newBracket(20), BucketWidth: 1}}, 1)
}

func (d *benchmarkData) runSum(b *testing.B, input scan.Input) {
	_, err := aggregatescan.Aggregate(b.Context(), input, nil, []plan.Aggregate{{Function: plan.Sum, Column: d.getColumn(workload.ValueColumn)}})
	require.NoError(b, err)
}

func (d *benchmarkData) runModeOfSize(b *testing.B, input scan.Input) {
	totals, err := topkscan.NewTotals(b.Context(), input, d.getColumn(workload.ValueColumn), plan.Column{})
	require.NoError(b, err)
	defer totals.Close()
	totals.ScanBounds(scantest.AllHashes, totals.FindResidual(33, 1), func([]topk.Entry) {})
}

// runGroupByKey skips the filters that leave too many groups.
func (d *benchmarkData) runGroupByKey(b *testing.B, input scan.Input) {
	sum := plan.Aggregate{Function: plan.Sum, Column: d.getColumn(workload.ValueColumn)}
	table, err := aggregatescan.Aggregate(b.Context(), input, []plan.GroupKey{{Column: d.getColumn(workload.KeyColumn)}}, []plan.Aggregate{sum})
	if err != nil {
		b.Skip(err)
	}
	table.Encode()
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureQuery also reports CPU time, which is what 1,000 workers on one machine compete for.
func (d *benchmarkData) measureQuery(b *testing.B, filter *plan.Predicate, run func(*testing.B, scan.Input)) {
	b.ReportAllocs()
	// Two collections empty the buffer pools, so what the first query allocates bounds its memory.
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&before)
	run(b, scan.Input{Slices: d.tasks[len(d.tasks)-1], Filter: filter, Parallelism: *threadCount})
	runtime.ReadMemStats(&after)
	start := readCPUTime(b)
	for task := 0; b.Loop(); task++ {
		run(b, scan.Input{Slices: d.tasks[task%len(d.tasks)], Filter: filter, Parallelism: *threadCount})
	}
	b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/1e6, "query-MB")
}

// BenchmarkQuery measures all of one task's work for one query.
func BenchmarkQuery(b *testing.B) {
	for _, preset := range []string{"zipf", "analyst"} {
		b.Run(preset, func(b *testing.B) {
			data := loadBenchmarkData(b, preset)
			candidates := data.listCandidates(b)
			queries := []struct {
				name string
				run  func(*testing.B, scan.Input)
			}{
				{"mode", func(b *testing.B, input scan.Input) { data.runTopK(b, input, plan.Column{}, 33, nil) }},
				{"top100", func(b *testing.B, input scan.Input) { data.runTopK(b, input, plan.Column{}, 256, candidates) }},
				{"topsum", func(b *testing.B, input scan.Input) {
					data.runTopK(b, input, data.getColumn(workload.ValueColumn), 256, candidates)
				}},
				{"modesize", data.runModeOfSize},
				{"group", data.runGroupByKey},
				{"median", data.runMedian},
				{"sum", data.runSum},
			}
			for _, query := range queries {
				for _, filter := range data.listFilters() {
					b.Run(query.name+"/"+filter.name, func(b *testing.B) {
						data.measureQuery(b, filter.filter, query.run)
					})
				}
			}
		})
	}
}

// BenchmarkUniformScan measures a scan of all keys of one task, in 32 hash ranges, and one of 90,000 narrow ranges.
func BenchmarkUniformScan(b *testing.B) {
	data := loadBenchmarkData(b, "uniform")
	for _, shape := range []struct {
		name                         string
		callCount, rangeCount, width keyhash.Hash
	}{{"all", 32, 1, keyhash.All.End / 32}, {"narrow", 1, 90_000, 1 << 13}} {
		calls := make([][]keyhash.Range, shape.callCount)
		stride := keyhash.All.End / shape.callCount / shape.rangeCount
		for index := range shape.callCount * shape.rangeCount {
			start := index*stride + keyhash.Hash(keyhash.Mix(int64(index)))%(stride-shape.width+1)
			calls[index/shape.rangeCount] = append(calls[index/shape.rangeCount], keyhash.Range{Start: start, End: start + shape.width})
		}
		b.Run(shape.name, func(b *testing.B) {
			data.measureQuery(b, nil, func(b *testing.B, input scan.Input) {
				totals, err := topkscan.NewTotals(b.Context(), input, data.getColumn(workload.KeyColumn), plan.Column{})
				require.NoError(b, err)
				defer totals.Close()
				for _, ranges := range calls {
					totals.ScanBounds(ranges, 0, func([]topk.Entry) {})
				}
			})
		})
	}
}
