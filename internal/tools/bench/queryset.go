package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// QuerySetSyntax documents the names of query sets.
const QuerySetSyntax = `A query set is a query, followed by any number of ":" and a modifier, as in top-100:customer:window.

Queries:
  mode, top-K    the most frequent key; the K most frequent with their counts
  bytes-K        the K keys with the largest sum(response_bytes)
  median, pN     a percentile of response_bytes, as in p99.9
  count, sum     count(*); sum(response_bytes)
  analyst        the analyst mix
  production     the production mix, on the workloads cdn, month and wide
  month          the month mix, on the workloads month and wide
  month-production  the production mix on windows of 30 days
  dashboard      pages of six queries for one customer, with caches allowed
  empty          a count that no record matches: the cost of one round without work
  production-C   the queries of the production mix in class C: mode, top-K, bytes-K, percentile, sum, count or flat
  idle           no query: the background traffic

Lists of named queries, each of which is timed as a set, and can also be given by its name:
  wide           46 queries on the workload wide
  grouped        a mode, a top-3 and percentiles for every customer or time bucket
  history        modes, rankings, percentiles and the invoice, over all days
  history-edges  the same in another time zone, from an arbitrary second, and for a small customer
  bill           the zero-filled p95 of 5-minute sums over a month, for all customers and for one
  month-classes  one query over 30 days for each class of the production mix
  month-customers   a mode, a top-3 and a p95 for every customer, over a month
  month-unprunable  filters that no sort order prunes, over 30 days

Modifiers:
  customer       one customer, who has about 1% of the records
  window         a window of half the dataset's time span, at a random offset
  Nd             a window of the last N days, as in 30d
  mix            the filters and windows of the analyst mix`

const (
	dashboardSet = "dashboard"
	// nominalRate moves the windows of dashboards in a closed loop as fast as this many queries per second would.
	nominalRate = 1000
)

var errNeedsRequestLog = errors.New("these queries need the workload cdn, month or wide")

// querySet is a named list of queries. The set "idle" has none.
type querySet struct {
	name           string
	warmups, timed []workload.Query
	// arrivals[i] is the time from the start of an open loop at which timed[i] is due.
	arrivals []time.Duration
}

func newEmptyQuery(dataset *workload.Dataset) workload.Query {
	query := workload.NewScalarQuery(workload.RecordCount)
	query.Filter.Conditions = []workload.Condition{dataset.NewLowerBound(workload.ValueColumn, math.MaxInt64)}
	return query
}

// listNamedQueries returns the lists of named queries that dataset has the columns for.
func listNamedQueries(dataset *workload.Dataset) map[string][]workload.NamedQuery {
	lists := map[string][]workload.NamedQuery{
		"grouped": dataset.ListGroupedQueries(), "history": dataset.ListHistoryQueries(), "history-edges": dataset.ListHistoryEdgeQueries(),
	}
	if dataset.Spec.Table != workload.NarrowTable {
		lists["bill"], lists["month-classes"] = dataset.ListBillQueries(), dataset.ListMonthClassQueries()
		lists["month-customers"], lists["month-unprunable"] = dataset.ListMonthCustomerQueries(), dataset.ListUnprunableQueries()
	}
	if dataset.Spec.Table == workload.WideTable {
		lists["wide"] = dataset.ListWideQueries()
	}
	return lists
}

// ExpandSetNames replaces each list of named queries by the names in it.
func ExpandSetNames(dataset *workload.Dataset, setNames []string) (expanded []string) {
	lists := listNamedQueries(dataset)
	for _, name := range setNames {
		if lists[name] == nil {
			expanded = append(expanded, name)
		}
		for _, query := range lists[name] {
			expanded = append(expanded, query.Name)
		}
	}
	return expanded
}

func newQuerySets(dataset *workload.Dataset, config *QueryConfig) ([]querySet, error) {
	names := ExpandSetNames(dataset, config.Sets)
	sets := make([]querySet, len(names))
	for index, name := range names {
		sets[index].name = name
		if name == "idle" {
			continue
		}
		if err := sets[index].drawQueries(dataset, config); err != nil {
			return nil, fmt.Errorf("query set %q: %w", name, err)
		}
	}
	return sets, nil
}

// drawQueries fills the set. Its pages arrive as a Poisson process, whose draws leave those of the queries unchanged.
func (s *querySet) drawQueries(dataset *workload.Dataset, config *QueryConfig) error {
	random, arrivalRandom := rand.New(rand.NewPCG(config.Seed, 0)), rand.New(rand.NewPCG(config.Seed, math.MaxUint64))
	var elapsed time.Duration
	for len(s.timed) < config.Count {
		page, err := drawPage(dataset, s.name, elapsed, random)
		if err != nil {
			return err
		}
		if len(s.warmups) < config.WarmupCount {
			s.warmups = append(s.warmups, page...)
			continue
		}
		elapsed += time.Duration(arrivalRandom.ExpFloat64() * float64(len(page)) / cmp.Or(config.Rate, nominalRate) * float64(time.Second))
		s.timed, s.arrivals = append(s.timed, page...), append(s.arrivals, slices.Repeat([]time.Duration{elapsed}, len(page))...)
	}
	return nil
}

// drawPage returns the queries that arrive together, elapsed after the end of the dataset's days: those of a dashboard, or else one.
func drawPage(dataset *workload.Dataset, setName string, elapsed time.Duration, random *rand.Rand) ([]workload.Query, error) {
	if setName != dashboardSet {
		query, err := DrawQuery(dataset, setName, random)
		return []workload.Query{query}, err
	}
	if dataset.Spec.Table == workload.NarrowTable {
		return nil, errNeedsRequestLog
	}
	return dataset.DrawDashboardPage(random, dataset.GetEndTime()+elapsed.Truncate(time.Millisecond).Microseconds()), nil
}

// DrawQuery returns the next query of the set setName.
func DrawQuery(dataset *workload.Dataset, setName string, random *rand.Rand) (workload.Query, error) {
	parts := strings.Split(setName, ":")
	query, err := drawBaseQuery(dataset, parts[0], random)
	if err != nil {
		return query, err
	}
	filter, halfSpan := &query.Filter, (dataset.GetEndTime()-workload.StartTime)/2
	for _, modifier := range parts[1:] {
		switch dayCount, err := strconv.Atoi(strings.TrimSuffix(modifier, "d")); {
		case modifier == "customer":
			filter.Conditions = append(slices.Clip(filter.Conditions), dataset.NewMembership(workload.CustomerColumn, workload.TypicalCustomer))
		case modifier == "window":
			filter.StartTime = workload.StartTime + random.Int64N(halfSpan)
			filter.EndTime = filter.StartTime + halfSpan
		case modifier == "mix":
			*filter = dataset.DrawAnalystFilter(random)
		case err == nil && strings.HasSuffix(modifier, "d") && dayCount >= 1 && dayCount <= dataset.Spec.Days:
			filter.StartTime, filter.EndTime = dataset.GetEndTime()-int64(dayCount)*workload.Day, dataset.GetEndTime()
		default:
			return query, fmt.Errorf("modifier %q is not customer, window, mix or 1d to %dd", modifier, dataset.Spec.Days)
		}
	}
	return query, nil
}

func drawProductionClass(dataset *workload.Dataset, class string, random *rand.Rand) (workload.Query, error) {
	const maxDrawCount = 10_000 // The rarest class has 3% of the mix.
	for range maxDrawCount {
		if query, err := drawBaseQuery(dataset, "production", random); err != nil || dataset.GetQueryClass(query) == class {
			return query, err
		}
	}
	return workload.Query{}, fmt.Errorf("the production mix has no query of class %q", class)
}

func drawMixQuery(dataset *workload.Dataset, name string, random *rand.Rand) (workload.Query, error) {
	switch {
	case dataset.Spec.Table == workload.NarrowTable:
		return workload.Query{}, errNeedsRequestLog
	case name == "production":
		return dataset.DrawProductionQuery(random), nil
	case name == "month-production":
		return dataset.DrawMonthProductionQuery(random), nil
	case !dataset.HasClientColumns():
		return workload.Query{}, errors.New("the month mix needs the workload month or wide")
	}
	return dataset.DrawMonthQuery(random), nil
}

func drawBaseQuery(dataset *workload.Dataset, name string, random *rand.Rand) (workload.Query, error) {
	switch name {
	case "mode":
		return workload.NewScalarQuery(workload.NewMode(workload.KeyColumn)), nil
	case "count":
		return workload.NewScalarQuery(workload.RecordCount), nil
	case "sum":
		return workload.NewScalarQuery(workload.TotalBytes), nil
	case "median":
		name = "p50"
	case "analyst":
		return dataset.DrawAnalystQuery(random), nil
	case "production", "month-production", "month":
		return drawMixQuery(dataset, name, random)
	case "empty":
		return newEmptyQuery(dataset), nil
	}
	if class, isClass := strings.CutPrefix(name, "production-"); isClass {
		return drawProductionClass(dataset, class, random)
	}
	for prefix, aggregate := range map[string]workload.Aggregate{"top-": workload.RecordCount, "bytes-": workload.TotalBytes} {
		if k, err := strconv.Atoi(strings.TrimPrefix(name, prefix)); err == nil && k >= 1 && strings.HasPrefix(name, prefix) {
			return workload.NewTopKQuery(workload.KeyColumn, k, aggregate), nil
		}
	}
	if text, isPercentile := strings.CutPrefix(name, "p"); isPercentile {
		if percent, err := strconv.ParseFloat(text, 64); err == nil && percent >= 0 && percent <= 100 {
			return workload.NewScalarQuery(workload.NewPercentile(workload.ValueColumn, int(math.Round(10*percent)))), nil
		}
	}
	for _, list := range listNamedQueries(dataset) {
		if index := slices.IndexFunc(list, func(query workload.NamedQuery) bool { return query.Name == name }); index >= 0 {
			return list[index].Query, nil
		}
	}
	return workload.Query{}, fmt.Errorf("query %q is not one that --help lists for this workload", name)
}
