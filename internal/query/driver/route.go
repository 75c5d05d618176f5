package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/topk"
)

// RouteCosts describes the links between workers, which decide the route of a round.
type RouteCosts struct {
	// MaxTreeBytes is the most that a path through the narrow tree may wait for in a round that could be an exchange.
	MaxTreeBytes int
	// MessageBytes is what a link carries in the time that one more message adds to a round.
	MessageBytes int
	// MaxNodeBytes is the most that one node should hold of the reports on groups in one round, however much memory it has.
	MaxNodeBytes int
	// LinkRate is the bandwidth of a link in bits per second. Any rate below minLinkRate counts as minLinkRate.
	LinkRate int64
}

var defaultRouteCosts = RouteCosts{MaxTreeBytes: 1536 << 10, MessageBytes: 64, MaxNodeBytes: 256 << 20}

const (
	// On a link of minLinkRate, sending a message of over minNarrowTreeBytes 64 times in sequence,
	// as the wide tree does, takes longer than the narrow tree's two more hops.
	minLinkRate, minNarrowTreeBytes = 100e6, 6 << 10
	// A parent merges about 1 Gbit/s on one core, however fast its link is. So the narrow tree, which
	// divides the merges among more parents, is faster for replies of over maxWideReplyBytes.
	maxWideReplyBytes = minNarrowTreeBytes * 1e9 / minLinkRate
	// unlimitedLinkRate is assumed for a worker without --bandwidth.
	unlimitedLinkRate = 10e9
)

// NewRouteCosts returns the costs for a worker whose link is limited to linkRate bits per second, or unlimited if linkRate is 0.
func NewRouteCosts(linkRate int64) RouteCosts {
	costs := defaultRouteCosts
	costs.LinkRate = cmp.Or(linkRate, unlimitedLinkRate)
	return costs
}

// needsNarrowTree reports whether a request and a reply are too large for the links, the merges or the memory of the wide tree.
func (c RouteCosts) needsNarrowTree(requestBytes, replyBytes float64, gridWidth int, availableBytes int64) bool {
	// The driver holds the replies of a row and of all rows, at 3 bytes per byte each, in at most a quarter of its available memory.
	const memoryFactor = 2 * 3 * 4
	maxBytes := min(minNarrowTreeBytes*float64(c.LinkRate)/minLinkRate, float64(availableBytes)/float64(memoryFactor*gridWidth))
	return requestBytes+replyBytes > max(maxBytes, minNarrowTreeBytes) || replyBytes > maxWideReplyBytes
}

// route is the way that a round's reports take: the tree if columnCount is 0, and otherwise an exchange.
type route struct {
	// messageBytes estimates the size of a report in the tree.
	messageBytes               float64
	columnCount, verifierCount int
}

// roundVolume describes a round for the choice of its route.
type roundVolume struct {
	topk.Volume
	// requestBytes is the part of the request that an exchange divides among its columns.
	requestBytes int
	// maxColumnCount is 0 if the round cannot be an exchange.
	maxColumnCount int
}

// chooseRoute uses the tree unless that would overload one link. An exchange gets
// only as many columns and verifiers as its volume needs, because each costs messages.
func (c RouteCosts) chooseRoute(volume roundVolume, taskCount, gridWidth int) route {
	rowCount := max(1, taskCount/gridWidth)
	rowInputBytes := volume.TaskBytes / float64(rowCount)
	rowOutputBytes := min(rowInputBytes, volume.MergedBytes)
	narrowFanIn := max(math.Sqrt(float64(gridWidth)), min(float64(taskCount), collective.MaxDirectLeaves))
	narrowInputBytes := min(volume.TaskBytes, volume.MergedBytes*narrowFanIn)
	// Each level sends the whole selection to its children, one after another.
	const narrowLevelCount = 4
	selectionBytes := float64(volume.requestBytes) * min(float64(taskCount), narrowLevelCount*math.Sqrt(float64(gridWidth)))
	if volume.maxColumnCount == 0 || taskCount == 1 || narrowInputBytes+selectionBytes <= float64(c.MaxTreeBytes) {
		return route{messageBytes: (rowOutputBytes + volume.TaskBytes/float64(taskCount)) / 2}
	}
	// The time for n columns or verifiers is bytes/n + n*cost, which is least at the square root.
	countShares := func(byteCount, costBytes float64, limit int) int {
		return max(1, min(int(math.Ceil(math.Sqrt(byteCount/costBytes))), limit))
	}
	rootInputBytes := rowOutputBytes * float64(rowCount)
	columnCount := countShares(max(rowInputBytes, rootInputBytes), float64(taskCount*c.MessageBytes), min(gridWidth, volume.maxColumnCount))
	// Each verifier also receives the column's selection, and repeats it to the relays.
	verifierCostBytes := float64(columnCount*rowCount*c.MessageBytes + 2*volume.requestBytes/columnCount)
	return route{columnCount: columnCount, verifierCount: countShares(rootInputBytes/float64(columnCount), verifierCostBytes, rowCount)}
}

// requestMemoryFactor is the memory that a node reserves per byte of one column's request: 3 bytes in each of the roles of column head,
// verifier, relay and leaf. The parents keep their memory while their children wait for more, and the pool cannot detect that cycle.
const requestMemoryFactor = 12

// getAvailableBytes returns the memory that the driver's own results leave for its other roles in a round.
// The minimum keeps the requests from being divided without end.
func getAvailableBytes(ctx context.Context) int64 {
	const minShareDivisor = 8
	reservation := memory.GetReservation(ctx)
	return max(reservation.GetMaxBytes()-reservation.GetBytes(), reservation.GetMaxBytes()/minShareDivisor)
}

// getRequestBudgetBytes returns the size to which a round should limit the requests of all its columns, which one node may serve at once.
func getRequestBudgetBytes(ctx context.Context) float64 {
	const memoryDivisor = 4
	return float64(getAvailableBytes(ctx)) / memoryDivisor / requestMemoryFactor
}

// fitsExchange reports whether one column with a request of requestBytes leaves half of the available memory for its reports.
func fitsExchange(ctx context.Context, requestBytes int) bool {
	return int64(requestBytes)*requestMemoryFactor <= getAvailableBytes(ctx)/2
}

// RunRound implements topk.Cluster.
func (c *topKCluster) RunRound(ctx context.Context, round topk.Round) ([][]byte, error) {
	c = &topKCluster{c.execution, c.scope, c.data.selectTasks(round.Tasks)}
	stats := RoundStats{Method: round.Method, Candidates: uint64(round.CandidateCount)}
	if round.Bound > 0 {
		stats.Bound = strconv.FormatUint(round.Bound, 10)
	}
	// A sweep with a FinalLimit is direct, and reads the matches that the tasks have listed, or has a scale, and sorts no keys.
	if round.Request.Kind == topk.Buckets && round.Request.FinalLimit == 0 {
		c.root.MergeTasks()
	}
	volume := roundVolume{Volume: round.Volume, requestBytes: len(round.Request.Selection)}
	if round.Request.IsDivisible() && fitsExchange(ctx, len(wire.Marshal(&c.scope))) {
		volume.maxColumnCount = c.directory.GetWidth()
	}
	chosen := c.service.config.RouteCosts.chooseRoute(volume, c.data.taskCount, c.directory.GetWidth())
	if chosen.columnCount == 0 {
		return c.reduce(ctx, c.data, stats, operation.EncodeTopK(&c.scope, &round.Request), chosen.messageBytes)
	}
	round.Request.ShareFinalLimit(chosen.columnCount)
	columns, err := round.Request.Divide(chosen.columnCount)
	if err != nil {
		return nil, err
	}
	operations := make([][]byte, len(columns))
	for index := range columns {
		operations[index] = operation.EncodeTopK(&c.scope, &columns[index])
	}
	if round.IsOverlapping {
		return c.exchangeWithLock(ctx, c.service.overlappingExchange, c.root.Exchange, c.data, stats, operations, chosen.verifierCount)
	}
	run := c.chooseExchange(operations, round.Volume.TaskBytes/float64(c.data.taskCount))
	return c.exchangeWithLock(ctx, c.service.exchange, run, c.data, stats, operations, chosen.verifierCount)
}

// exchange runs a round through the grid, with one column for each of operations.
func (e *execution) exchange(ctx context.Context, data dataset, stats RoundStats, operations [][]byte, verifierCount int) ([][]byte, error) {
	return e.exchangeWithLock(ctx, e.service.exchange, e.root.Exchange, data, stats, operations, verifierCount)
}

func (e *execution) exchangeWithLock(
	ctx context.Context, lock *exchangeLock, run exchangeFunc, data dataset, stats RoundStats, operations [][]byte, verifierCount int,
) ([][]byte, error) {
	if e.request.WarmupTurn > 0 {
		return nil, errors.New("a warm-up ends before an exchange, whose lock other queries would wait for")
	}
	if err := lock.acquire(ctx); err != nil {
		return nil, err
	}
	defer lock.release()
	e.service.load.Add(exchangeLoad)
	defer e.service.load.Add(-exchangeLoad)
	stats.Method += fmt.Sprintf(", %d x %d verifiers", len(operations), verifierCount)
	return e.recordRound(stats, func() ([][]byte, collective.Stats, error) {
		return run(ctx, data.parts, operations, verifierCount)
	})
}
