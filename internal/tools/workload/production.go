package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

// maxFlatRecords bounds the records, and so the distinct pairs of worker and key, of a selection whose keys are flat.
const maxFlatRecords = 100_000_000

const flatPercent = 3

var (
	productionCountQueries = slices.Concat(
		slices.Repeat([]Query{NewScalarQuery(NewMode(KeyColumn))}, 3), listTopKQueries(RecordCount, 10, 10, 10, 100, 100, 1000))
	productionBytesQueries      = listTopKQueries(TotalBytes, 10, 100)
	productionPercentileQueries = listPercentileQueries(500, 500, 500, 900, 950, 950, 990, 999)
	// The directories are in proportion to their traffic.
	filteredDirectories = []string{"img", "img", "img", "img", "js", "css", "api", "api", "video", "video"}
)

// DrawProductionQuery draws one query of the production mix, on a table other than NarrowTable: 45% mode and
// top-k by count, 10% top-k by bytes, 32% percentiles, 10% sums and counts, and 3% top-k of flat or tied keys.
// Two thirds have a filter, and all have a window of 5 minutes to a day.
func (d *Dataset) DrawProductionQuery(random *rand.Rand) Query {
	query, isFlat := drawProductionClass(random)
	if isFlat {
		return d.drawFlatQuery(random, maxFlatRecords, d.drawWindow)
	}
	query.Filter = d.drawWindow(random, drawProductionLength(random))
	if random.IntN(3) > 0 {
		query.Filter.Conditions = d.drawProductionConditions(random, query.isRanking())
	}
	return query
}

// drawProductionClass returns a query without a filter, unless the class is that of drawFlatQuery.
func drawProductionClass(random *rand.Rand) (_ Query, isFlat bool) {
	switch percent := random.IntN(100); {
	case percent < 45:
		return drawElement(random, productionCountQueries...), false
	case percent < 55:
		return drawElement(random, productionBytesQueries...), false
	case percent < 87:
		return drawElement(random, productionPercentileQueries...), false
	case percent < 100-flatPercent:
		return NewScalarQuery(drawElement(random, TotalBytes, RecordCount)), false
	}
	return Query{}, true
}

// drawProductionLength returns 5 minutes to a day. Half of the lengths are uniform, so that long
// windows are common, and half log-uniform, so that short ones are.
func drawProductionLength(random *rand.Rand) int64 {
	length := 5*Minute + random.Int64N(Day-5*Minute)
	if random.IntN(2) == 0 {
		return drawLogUniform(random, 5*Minute, Day)
	}
	return length
}

// drawLogUniform returns a number in [low, high).
func drawLogUniform(random *rand.Rand, low, high int64) int64 {
	return min(high-1, int64(float64(low)*math.Pow(float64(high)/float64(low), random.Float64())))
}

func (d *Dataset) drawProductionConditions(random *rand.Rand, isTopK bool) []Condition {
	switch random.IntN(7) {
	case 0:
		return []Condition{d.NewMembership(CustomerColumn, d.drawBusyCustomer(random))}
	case 1:
		return []Condition{d.NewMembership(CustomerColumn, random.Int64N(logCustomerCount))}
	case 2:
		return []Condition{d.NewMembership(StatusColumn, drawElement[int64](random, 200, 206, 304, 404, 503))}
	case 3:
		return []Condition{d.NewMembership(CacheStatusColumn, random.Int64N(int64(len(cacheStatuses))))}
	case 4:
		return []Condition{d.drawSizeBound(random)}
	case 5:
		return []Condition{d.newPrefixPattern(d.drawBusyCustomer(random), drawElement(random, filteredDirectories...))}
	}
	conditions := []Condition{d.newDirectoryPattern(drawElement(random, filteredDirectories...))}
	if !isTopK || random.IntN(2) == 0 {
		conditions = append(conditions, d.NewMembership(CustomerColumn, d.drawBusyCustomer(random)))
	}
	return conditions
}

// drawFlatQuery ranks signed URLs, which are all requested once, or archived objects, which are equally popular.
func (d *Dataset) drawFlatQuery(random *rand.Rand, maxRecordCount int, drawWindow func(random *rand.Rand, length int64) Filter) Query {
	condition, share := d.newSignaturePattern(), d.Spec.SingletonShare/2
	if d.Spec.Table != WideTable && random.IntN(2) == 0 {
		condition, share = d.newDirectoryPattern(contentTypes[archiveContent].directory), archiveShare
	}
	dailyRecords := share * float64(d.Spec.ShardCount) * float64(d.Spec.RecordsPerShard) / float64(d.Spec.Days)
	maxLength := max(5*Minute+1, int64(min(1, float64(maxRecordCount)/dailyRecords)*float64(Day)))
	query := NewTopKQuery(KeyColumn, drawElement(random, 1, 10, 100), RecordCount)
	query.Filter = drawWindow(random, drawLogUniform(random, 5*Minute, maxLength))
	query.Filter.Conditions = []Condition{condition}
	return query
}
