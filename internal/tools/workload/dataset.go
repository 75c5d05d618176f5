package workload

import (
	"math"
	"slices"
	"time"
)

// StartTime is the first timestamp of every dataset, 2026-01-01T00:00:00Z, in Unix microseconds.
const StartTime int64 = 1_767_225_600_000_000

// Durations in microseconds.
const (
	Second = int64(time.Second / time.Microsecond)
	Minute = 60 * Second
	Hour   = 60 * Minute
	Day    = 24 * Hour
)

// Each shard has one independent random sequence per purpose.
const (
	sizeStream = iota
	timeStream
	keyStream
	keyClassStream
	valueStream
	customerStream
	streamCount
)

// Dataset generates the records of a Spec. It is immutable and safe for concurrent use.
//
// Rows [0, GetRowCount(shard)) of a shard cover Spec.Days evenly. Later rows continue at
// the same rate, and serve as the records that arrive during a benchmark.
type Dataset struct {
	Spec Spec
	// TableName is the table that the dataset's statements name. The records do not depend on it.
	TableName string
	// MonthDays is the length of a month in queries, whose other long windows have at most 30 days. It starts as 31 or, to
	// leave room for the ends of a window, as one day less than Spec.Days. The records do not depend on it.
	MonthDays int
	rowCounts []int
	// keySamplers has one element per shard; they differ only if keys are HashRouted.
	keySamplers     []*zipfSampler
	customerSampler *zipfSampler
	quantiles       []int64
	// requestLog is nil for a NarrowTable.
	requestLog *requestLog
	// columns[i] has ID i+1.
	columns []Column
}

// Records is a range of one shard's rows, indexed by column ID and then by row. A cell is the code of its value; see Column.
type Records [RequestIDColumn + 1][]int64

// NewDataset returns the dataset of spec.
func NewDataset(spec Spec) (*Dataset, error) {
	if err := spec.validate(); err != nil {
		return nil, err
	}
	dataset := &Dataset{
		TableName:       DefaultTableName,
		MonthDays:       max(1, min(daysPerMonth, spec.Days-1)),
		Spec:            spec,
		keySamplers:     newKeySamplers(&spec),
		customerSampler: newZipfSampler(narrowCustomerCount, 1, 1),
		quantiles:       newLogNormalQuantiles(math.Log(20_000), 1.8),
	}
	dataset.columns = dataset.listNarrowColumns()
	if spec.Table != NarrowTable {
		dataset.requestLog, dataset.customerSampler = newRequestLog(&spec), newPowerLawSampler(logCustomerCount, 1.01)
		dataset.columns = dataset.requestLog.listColumns(spec.Table)
	}
	dataset.rowCounts = dataset.computeRowCounts()
	return dataset, nil
}

func newKeySamplers(spec *Spec) []*zipfSampler {
	if spec.Routing != HashRouted {
		return slices.Repeat([]*zipfSampler{newZipfSampler(spec.KeyCount, spec.Exponent, 1)}, spec.ShardCount)
	}
	// A shard owns the global ranks that are congruent to it modulo ShardCount.
	samplers := make([]*zipfSampler, spec.ShardCount)
	for shard := range samplers {
		samplers[shard] = newZipfSampler(spec.KeyCount/spec.ShardCount, spec.Exponent, float64(shard+1)/float64(spec.ShardCount))
	}
	return samplers
}

func (d *Dataset) computeRowCounts() []int {
	weights := make([]float64, d.Spec.ShardCount)
	var totalWeight float64
	for shard := range weights {
		weights[shard] = d.keySamplers[shard].mass
		if d.Spec.UnevenShards {
			weights[shard] *= math.Pow(8, float64(d.getColumnSeed(shard, sizeStream))/(1<<64))
		}
		totalWeight += weights[shard]
	}
	if share := d.Spec.HotShardShare; share > 0 && len(weights) > 1 {
		totalWeight = (totalWeight - weights[0]) / (1 - share)
		weights[0] = totalWeight * share
	}
	rowCounts := make([]int, len(weights))
	for shard, weight := range weights {
		rowCounts[shard] = max(1, int(math.Round(weight/totalWeight*float64(d.Spec.ShardCount*d.Spec.RecordsPerShard))))
	}
	return rowCounts
}

// GetCustomerCount returns the bound of the codes of CustomerColumn.
func (d *Dataset) GetCustomerCount() int {
	if d.requestLog == nil {
		return narrowCustomerCount
	}
	return logCustomerCount
}

// HasClientColumns reports whether the table has TTFBColumn and ClientIPColumn.
func (d *Dataset) HasClientColumns() bool { return len(d.columns) >= int(ClientIPColumn) }

// GetRowCount returns the number of rows of shard that cover Spec.Days.
func (d *Dataset) GetRowCount(shard int) int { return d.rowCounts[shard] }

// ListRowCounts returns GetRowCount of every shard, in a new slice.
func (d *Dataset) ListRowCounts() []int { return slices.Clone(d.rowCounts) }

// GetEndTime returns the end of the last of Spec.Days, in Unix microseconds.
func (d *Dataset) GetEndTime() int64 { return StartTime + int64(d.Spec.Days)*Day }

func (d *Dataset) getColumnSeed(shard, stream int) uint64 {
	return drawBits(scramble(d.Spec.Seed), uint64(shard*streamCount+stream+1))
}

// FillRecords replaces the content of records by rows [startRow, endRow) of shard.
func (d *Dataset) FillRecords(records *Records, shard, startRow, endRow int) {
	for _, column := range d.columns {
		records[column.ID] = slices.Grow(records[column.ID][:0], endRow-startRow)[:endRow-startRow]
	}
	if d.requestLog != nil {
		d.fillRequestLog(records, shard, startRow)
	} else {
		d.fillNarrowRecords(records, shard, startRow)
	}
}

// GetArrivalTime returns the time at which a row of shard is logged, in Unix microseconds. The record's own time is about that, or earlier.
func (d *Dataset) GetArrivalTime(shard, row int) int64 {
	return StartTime + int64(float64(row)*d.getRowInterval(shard))
}

// getRowInterval returns the microseconds between two rows of shard.
func (d *Dataset) getRowInterval(shard int) float64 {
	return float64(d.GetEndTime()-StartTime) / float64(d.rowCounts[shard])
}
