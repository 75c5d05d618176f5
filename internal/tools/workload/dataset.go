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
	Hour = int64(time.Hour / time.Microsecond)
	Day  = 24 * Hour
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
	rowCounts []int
	// keySamplers has one element per shard; they differ only if keys are HashRouted.
	keySamplers     []*zipfSampler
	customerSampler *zipfSampler
	quantiles       []int64
}

// Records is a range of one shard's rows, before keys and customers are formatted.
type Records struct {
	Times []int64
	// KeyIDs below Spec.KeyCount can repeat. Any other ID occurs once in the dataset.
	KeyIDs    []uint64
	Values    []int64
	Customers []uint16
}

// NewDataset returns the dataset of spec.
func NewDataset(spec Spec) (*Dataset, error) {
	if err := spec.validate(); err != nil {
		return nil, err
	}
	dataset := &Dataset{
		TableName:       DefaultTableName,
		Spec:            spec,
		keySamplers:     newKeySamplers(&spec),
		customerSampler: newZipfSampler(CustomerCount, 1, 1),
		quantiles:       newLogNormalQuantiles(),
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
	rowCount := endRow - startRow
	records.Times = resizeSlice(records.Times, rowCount)
	records.KeyIDs = resizeSlice(records.KeyIDs, rowCount)
	records.Values = resizeSlice(records.Values, rowCount)
	records.Customers = resizeSlice(records.Customers, rowCount)
	d.fillTimes(records.Times, shard, startRow)
	d.fillKeyIDs(records.KeyIDs, shard, startRow)
	d.fillValues(records.Values, shard, startRow)
	seed := d.getColumnSeed(shard, customerStream)
	for index := range records.Customers {
		records.Customers[index] = uint16(d.customerSampler.drawRank(drawBits(seed, uint64(startRow+index))))
	}
}

func resizeSlice[T any](elements []T, length int) []T {
	return slices.Grow(elements[:0], length)[:length]
}

func (d *Dataset) fillTimes(times []int64, shard, startRow int) {
	seed := d.getColumnSeed(shard, timeStream)
	interval := float64(d.GetEndTime()-StartTime) / float64(d.rowCounts[shard])
	lateThreshold := uint32(d.Spec.LateShare * (1 << 32))
	for index := range times {
		random := drawBits(seed, uint64(startRow+index))
		fraction := float64(random>>44) / (1 << 20)
		offset := int64((float64(startRow+index) + fraction) * interval)
		if uint32(random) < lateThreshold {
			// The median delay is 4 minutes.
			offset = max(0, offset-int64(fraction*fraction*fraction*fraction*float64(Hour)))
		}
		times[index] = StartTime + offset
	}
}

func (d *Dataset) fillKeyIDs(keyIDs []uint64, shard, startRow int) {
	sampler, seed := d.keySamplers[shard], d.getColumnSeed(shard, keyStream)
	keyCount, stride, offset := uint64(d.Spec.KeyCount), uint64(1), uint64(0)
	switch d.Spec.Routing {
	case Regional:
		offset = uint64(shard%RegionCount) * (keyCount / RegionCount)
	case HashRouted:
		stride, offset = uint64(d.Spec.ShardCount), uint64(shard)
	}
	for index := range keyIDs {
		keyID := sampler.drawRank(drawBits(seed, uint64(startRow+index)))*stride + offset
		keyIDs[index] = min(keyID, keyID-keyCount) // keyID modulo keyCount, without a branch
	}
	if d.Spec.HotKeyShare > 0 || d.Spec.SingletonShare > 0 {
		d.replaceKeyIDs(keyIDs, shard, startRow)
	}
}

// replaceKeyIDs applies Spec.HotKeyShare and Spec.SingletonShare.
func (d *Dataset) replaceKeyIDs(keyIDs []uint64, shard, startRow int) {
	seed := d.getColumnSeed(shard, keyClassStream)
	hotThreshold := uint32(d.Spec.HotKeyShare * (1 << 32))
	singletonThreshold := uint32((d.Spec.HotKeyShare + d.Spec.SingletonShare) * (1 << 32))
	for index := range keyIDs {
		row := uint64(startRow + index)
		switch class := uint32(drawBits(seed, row)); {
		case class < hotThreshold:
			keyIDs[index] = 0
		case class < singletonThreshold:
			keyIDs[index] = uint64(shard+1)<<40 | row
		}
	}
}
