package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// QuerySetSyntax documents the names of query sets.
const QuerySetSyntax = `A query set is a query, followed by any number of ":" and a modifier, as in top-100:customer:window.

Queries:
  mode, top-K    the most frequent object_id; the K most frequent with their counts
  median, pN     a percentile of response_bytes, as in p99.9
  count, sum     count(*); sum(response_bytes)
  analyst        the analyst mix
  empty          a count that no record matches: the cost of one round without work
  idle           no query: the background traffic

Modifiers:
  customer       one customer, who has 1.3% of the records
  window         a window of half the dataset's time span, at a random offset
  Nd             a window of the last N days, as in 30d
  mix            the filters and windows of the analyst mix`

// querySet is a named list of queries. The set "idle" has none.
type querySet struct {
	name           string
	warmups, timed []workload.Query
}

var emptyQuery = workload.Query{Kind: workload.Count, Filter: workload.Filter{MinValue: math.MaxInt64}}

func newQuerySets(dataset *workload.Dataset, config *QueryConfig) ([]querySet, error) {
	sets := make([]querySet, len(config.Sets))
	for index, name := range config.Sets {
		sets[index].name = name
		if name == "idle" {
			continue
		}
		random := rand.New(rand.NewPCG(config.Seed, 0))
		var queries []workload.Query
		for range config.WarmupCount + config.Count {
			query, err := DrawQuery(dataset, name, random)
			if err != nil {
				return nil, fmt.Errorf("query set %q: %w", name, err)
			}
			queries = append(queries, query)
		}
		sets[index].warmups, sets[index].timed = queries[:config.WarmupCount], queries[config.WarmupCount:]
	}
	return sets, nil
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
			filter.Customers = []uint16{workload.TypicalCustomer}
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

func drawBaseQuery(dataset *workload.Dataset, name string, random *rand.Rand) (workload.Query, error) {
	switch name {
	case "mode", "count", "sum":
		return workload.Query{Kind: workload.Kind(name)}, nil
	case "median":
		return workload.Query{Kind: workload.Percentile, Permille: 500}, nil
	case "analyst":
		return dataset.DrawAnalystQuery(random), nil
	case "empty":
		return emptyQuery, nil
	}
	if text, isTopK := strings.CutPrefix(name, "top-"); isTopK {
		if k, err := strconv.Atoi(text); err == nil && k >= 1 {
			return workload.Query{Kind: workload.TopK, K: k}, nil
		}
	}
	if text, isPercentile := strings.CutPrefix(name, "p"); isPercentile {
		if percent, err := strconv.ParseFloat(text, 64); err == nil && percent >= 0 && percent <= 100 {
			return workload.Query{Kind: workload.Percentile, Permille: int(math.Round(10 * percent))}, nil
		}
	}
	return workload.Query{}, fmt.Errorf("query %q is not mode, top-K, median, pN, count, sum, analyst, empty or idle", name)
}
