package driver

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// getNodeBytes returns how many bytes of reports one node should hold in a round. The driver assumes that the other workers
// have its own memory. A node can be leaf, relay and verifier at once, and each role needs a multiple of its reports.
func (e *execution) getNodeBytes(ctx context.Context) float64 {
	const copyCount = 12
	maxBytes := choice.Limit(choice.NodeBytes, e.service.config.RouteCosts.MaxNodeBytes)
	return min(float64(memory.GetReservation(ctx).GetMaxBytes())/copyCount, float64(maxBytes))
}

// groupedCluster routes the rounds of a search for all groups.
type groupedCluster struct {
	*execution
	scope          operation.Scope
	maxColumnCount int
	// maxVerifierCount is the limit for each column.
	maxVerifierCount int
	sizes            grouped.Sizes
	// pilot is the tasks of a pilot round, if sizes.PilotShare is set.
	pilot dataset
}

func (e *execution) newGroupedCluster(ctx context.Context, scope operation.Scope, groups []grouped.Group) *groupedCluster {
	c := &groupedCluster{execution: e, scope: scope.WithDerived(e.request.Query.Derived), maxColumnCount: e.directory.GetWidth()}
	matchedCount := 0.0
	for _, group := range groups {
		matchedCount += float64(group.Count)
	}
	// A task that cannot keep its records partitioned by group would partition them again for each column.
	const partitionRowBytes, maxGroupBytes = 4, 32 << 20
	taskRows, receiverCount := matchedCount*float64(e.whole.largestTask)/float64(e.whole.recordCount), e.whole.taskCount
	keepsPartitions := taskRows*partitionRowBytes <= float64(memory.GetReservation(ctx).GetMaxBytes())/2
	if !keepsPartitions {
		c.maxColumnCount, receiverCount = 1, max(1, receiverCount/e.directory.GetWidth())
	}
	// Each request repeats the scope. A node can be the leaf of every column, the relay of every verifier, a column head and a verifier.
	const roleCount, otherRoleCount = 4, 2
	requestCount := getAvailableBytes(ctx) / 2 / (requestMemoryFactor / roleCount * int64(len(wire.Marshal(&c.scope))))
	c.maxVerifierCount = int(min(max(requestCount-otherRoleCount, 0)/2, int64(c.whole.taskCount)))
	c.maxColumnCount = min(c.maxColumnCount, c.maxVerifierCount)
	receiverCount = max(min(receiverCount, c.maxVerifierCount*c.maxVerifierCount), 1)
	c.sizes = grouped.Sizes{
		TaskCount: e.whole.taskCount, Parallelism: e.service.config.Parallelism, KeyBytes: e.estimateKeyBytes(scope.Column),
		MaxGroupBytes: min(e.getNodeBytes(ctx), maxGroupBytes), MaxRoundBytes: e.getNodeBytes(ctx) * float64(receiverCount),
	}
	if !keepsPartitions {
		const reportsPerRequest = 4
		c.sizes.MaxStepBytes = min(getRequestBudgetBytes(ctx), c.sizes.MaxRoundBytes/float64(c.whole.taskCount)/reportsPerRequest)
	}
	if c.whole.taskCount >= pilotStride*minPilotTasks {
		c.pilot = samplePilotTasks(c.whole, e.request.View.Result)
		c.sizes.PilotShare = float64(c.pilot.recordCount) / float64(c.whole.recordCount)
	}
	if len(scope.RankedKeys) > 0 {
		c.sizes.KeyBytes = e.estimateTupleBytes(scope.RankedKeys)
	}
	return c
}

// A pilot round reads one in pilotStride of the tasks. With fewer than minPilotTasks, their differences could not be estimated.
const pilotStride, minPilotTasks = 8, 16

// samplePilotTasks chooses a random one of each pilotStride consecutive workers, which tend to share a region.
func samplePilotTasks(whole dataset, seed uint64) dataset {
	return newDataset(slices.DeleteFunc(slices.Clone(whole.parts), func(part collective.Part) bool {
		worker := uint64(part.Replicas[0])
		return keyhash.Mix(int64(seed+worker/pilotStride))%pilotStride != worker%pilotStride
	}))
}

// estimateTupleBytes counts only one text, since estimateKeyBytes takes each for most of its record.
func (e *execution) estimateTupleBytes(keys []plan.GroupKey) (byteCount float64) {
	for _, key := range keys {
		byteCount = max(byteCount, e.estimateKeyBytes(key.Column))
	}
	return byteCount + float64(len(keys)-1)*e.estimateKeyBytes(plan.Column{})
}

// limitColumns returns the most columns that are worth a message to every task. Only the relays' links
// need more columns, since more verifiers divide the rest of a column's volume at a much lower cost.
func (c *groupedCluster) limitColumns(round *grouped.Round) int {
	width, taskCount := float64(c.directory.GetWidth()), float64(c.whole.taskCount)
	rowBytes := round.TaskBytes / max(1, taskCount/width)
	fastest := math.Sqrt((rowBytes + float64(round.SubrequestBytes)*width) / (taskCount * float64(c.service.config.RouteCosts.MessageBytes)))
	return int(min(math.Ceil(max(fastest, rowBytes/c.sizes.MaxGroupBytes, 1)), float64(c.maxColumnCount)))
}

// limitVerifiers halves the fastest number of verifiers as far as their memory allows. Near its minimum the time
// changes little, while each verifier adds a copy of the subrequests for every relay to the query's bytes.
func (c *groupedCluster) limitVerifiers(round *grouped.Round, fastest route) int {
	neededCount := int(math.Ceil(round.TaskBytes / float64(fastest.columnCount) / c.sizes.MaxGroupBytes))
	return min(max((fastest.verifierCount+1)/2, neededCount), fastest.verifierCount, c.maxVerifierCount, round.CountSubrequests())
}

// RunRound implements grouped.Cluster.
func (c *groupedCluster) RunRound(ctx context.Context, round *grouped.Round) ([][]byte, error) {
	stats, data := RoundStats{Method: round.Method, Candidates: uint64(round.CountSubrequests())}, c.whole.selectTasks(round.GetTasks())
	if round.IsPilot() {
		data = c.pilot
	}
	volume := roundVolume{topk.Volume{TaskBytes: round.TaskBytes, MergedBytes: round.MergedBytes}, round.SubrequestBytes, c.limitColumns(round)}
	chosen := c.service.config.RouteCosts.chooseRoute(volume, c.whole.taskCount, c.directory.GetWidth())
	var operations [][]byte
	for _, request := range round.Divide(max(chosen.columnCount, 1)) {
		// A part without records could become a second task, whose report a finalized one cannot be merged with.
		if chosen.columnCount == 0 && !slices.ContainsFunc(c.whole.parts, func(part collective.Part) bool { return part.RecordCount == 0 }) {
			request.WholeRecordCount = c.whole.recordCount
		}
		encoded := operation.EncodeGrouped(&c.scope, &request)
		// The search then divides the round. That would not help if the scope were most of the request.
		if chosen.columnCount > 0 && !fitsExchange(ctx, len(encoded)) && float64(len(request.Subrequests)) > getRequestBudgetBytes(ctx) {
			return nil, errcode.New(errcode.TooLarge, "a request of %s for one column is too large for the worker's --memory", memory.Size(len(encoded)).Describe())
		}
		operations = append(operations, encoded)
	}
	if chosen.columnCount == 0 {
		return c.reduce(ctx, data, stats, operations[0], chosen.messageBytes)
	}
	return c.exchange(ctx, data, stats, operations, c.limitVerifiers(round, chosen))
}

// findGroupPercentiles fills in the percentiles of one column, which are the aggregates with the given indexes, in the groups whose count is not 0.
func (e *execution) findGroupPercentiles(ctx context.Context, list *groupList, groups []grouped.Group, indexes []int) error {
	query := e.request.Query
	search := grouped.PercentileQuery{Groups: groups, Seed: e.request.View.Result}
	for _, index := range indexes {
		search.Percentiles = append(search.Percentiles, query.Aggregates[index])
	}
	cluster := e.newGroupedCluster(ctx, operation.Scope{Filter: list.filter, GroupBy: query.GroupBy, Column: search.Percentiles[0].Column}, groups)
	search.Sizes = cluster.sizes
	answers, err := grouped.FindPercentiles(ctx, cluster, search)
	for position, answer := range answers {
		if group := position / len(indexes); groups[group].Count > 0 {
			list.rows[group][len(query.GroupBy)+indexes[position%len(indexes)]] = answer
		}
	}
	return err
}

// findGroupModes fills in the mode that is the aggregate with the given index.
func (e *execution) findGroupModes(ctx context.Context, list *groupList, groups []grouped.Group, index int) error {
	query, mode := e.request.Query, e.request.Query.Aggregates[index]
	scope := operation.Scope{Filter: list.filter, GroupBy: query.GroupBy, RankedKeys: []plan.GroupKey{{Column: mode.Column}}}
	leaders, err := e.findLeaders(ctx, scope, newModeSearch(mode, groups), nil)
	for group, totals := range leaders {
		if len(totals) > 0 {
			list.rows[group][len(query.GroupBy)+index] = totals[0].Key.AppendCells(nil)[0]
		}
	}
	return err
}

func newModeSearch(mode plan.Aggregate, groups []grouped.Group) grouped.LeaderQuery {
	return grouped.LeaderQuery{Ranking: keyed.Ranking{K: 1, PrefersLargestKey: mode.Descending}, SkipsNullKey: true, Groups: groups}
}

// findLeaders returns the leading scope.RankedKeys in each of search.Groups, best first. tiedGroups is the result of listTiedGroups, or nil.
func (e *execution) findLeaders(ctx context.Context, scope operation.Scope, search grouped.LeaderQuery, tiedGroups []int) ([][]keyed.KeyTotal, error) {
	tiedLeaders := make([][]keyed.KeyTotal, len(search.Groups))
	searched, err := e.searchSingleGroups(ctx, scope, &search, tiedGroups, tiedLeaders)
	if err != nil {
		return nil, err
	}
	search.Groups = slices.Clone(search.Groups)
	for _, group := range searched {
		search.Groups[group].Count = 0 // A search skips such a group.
	}
	leaders, err := e.searchAllLeaders(ctx, scope, search)
	if err != nil {
		return nil, err
	}
	for _, group := range searched {
		leaders[group] = tiedLeaders[group]
	}
	return leaders, nil
}

// searchAllLeaders is findLeaders with a search for all groups. Those that it cannot prune get a search of their own, or else the keyed exchange.
func (e *execution) searchAllLeaders(ctx context.Context, scope operation.Scope, search grouped.LeaderQuery) ([][]keyed.KeyTotal, error) {
	cluster := e.newGroupedCluster(ctx, scope, search.Groups)
	search.Sizes, search.IsWeighted, search.HashBytes = cluster.sizes, scope.Weight.ID != 0, scope.GetGroupedColumns().CountHashBytes()
	leaders, unresolved, err := grouped.FindLeaders(ctx, cluster, search)
	if needsFallback(err, choice.ExchangeLeaders) {
		// The search needs memory for a whole segment and a whole group. The exchange can divide both.
		leaders, err = make([][]keyed.KeyTotal, len(search.Groups)), nil
		unresolved = slices.DeleteFunc(listIndexes(len(search.Groups)), func(group int) bool { return search.Groups[group].Count == 0 })
	}
	if err != nil {
		return nil, err
	}
	searched, err := e.searchSingleGroups(ctx, scope, &search, unresolved, leaders)
	unresolved = slices.DeleteFunc(unresolved, func(group int) bool { return slices.Contains(searched, group) })
	if err != nil || len(unresolved) == 0 {
		return leaders, err
	}
	groups := search.Groups
	search.Groups = nil
	for _, group := range unresolved {
		search.Groups = append(search.Groups, groups[group])
	}
	exchanged, err := e.exchangeLeaders(ctx, scope, search)
	for index := range exchanged {
		leaders[unresolved[index]] = slices.Clip(exchanged[index].ListTotals(&search.Ranking))
	}
	return leaders, err
}
