package driver

import (
	"context"
	"fmt"
	"math"
	"strconv"

	"github.com/shardstat/shardstat/internal/collective"
	"github.com/shardstat/shardstat/internal/operation"
	"github.com/shardstat/shardstat/internal/topk"
)

const (
	// maxTreeBytes is the most that a node of the narrow tree may receive in a round that could be an exchange.
	maxTreeBytes = 1536 << 10
	// columnCostBytes is what a link carries in the time that one more column's messages take.
	columnCostBytes = 64 << 10
	// verifierBytes is what one verifier should receive, if its column needs several.
	verifierBytes = 512 << 10
)

// route is the way that a round's reports take: the tree if columnCount is 0, and otherwise an exchange.
type route struct {
	// messageBytes estimates the size of a report in the tree.
	messageBytes               float64
	columnCount, verifierCount int
}

// chooseRoute uses the tree unless that would overload one link. An exchange gets
// only as many columns and verifiers as its volume needs, because each costs messages.
func chooseRoute(round *topk.Round, taskCount, gridWidth int) route {
	volume, rowCount := round.Volume, max(1, taskCount/gridWidth)
	rowInputBytes := volume.TaskBytes / float64(rowCount)
	rowOutputBytes := min(rowInputBytes, volume.MergedBytes)
	narrowFanIn := max(math.Sqrt(float64(gridWidth)), min(float64(taskCount), collective.MaxDirectLeaves))
	narrowInputBytes := min(volume.TaskBytes, volume.MergedBytes*narrowFanIn)
	if !round.Request.IsDivisible() || taskCount == 1 || narrowInputBytes <= maxTreeBytes {
		return route{messageBytes: (rowOutputBytes + volume.TaskBytes/float64(taskCount)) / 2}
	}
	// The time for c columns is bytes/c + c*columnCostBytes.
	rootInputBytes := rowOutputBytes * float64(rowCount)
	chosen := route{
		columnCount:   min(int(math.Ceil(math.Sqrt(max(rowInputBytes, rootInputBytes)/columnCostBytes))), gridWidth),
		verifierCount: 1,
	}
	if columnBytes := rootInputBytes / float64(chosen.columnCount); columnBytes > 4*verifierBytes {
		chosen.verifierCount = min(int(math.Ceil(columnBytes/verifierBytes)), rowCount)
	}
	return chosen
}

// RunRound implements topk.Cluster.
func (c *topKCluster) RunRound(ctx context.Context, round topk.Round) ([][]byte, error) {
	stats := RoundStats{Method: round.Method, Candidates: uint64(round.CandidateCount)}
	if round.Bound > 0 {
		stats.Bound = strconv.FormatUint(round.Bound, 10)
	}
	chosen := chooseRoute(&round, c.data.taskCount, c.directory.GetWidth())
	if chosen.columnCount == 0 {
		return c.reduce(ctx, c.data, stats, operation.EncodeTopK(&c.scope, &round.Request), chosen.messageBytes)
	}
	columns, err := round.Request.Divide(chosen.columnCount)
	if err != nil {
		return nil, err
	}
	operations := make([][]byte, len(columns))
	for index := range columns {
		operations[index] = operation.EncodeTopK(&c.scope, &columns[index])
	}
	if err := c.service.exchanging.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.service.exchanging.Release(1)
	stats.Method += fmt.Sprintf(", %d x %d verifiers", chosen.columnCount, chosen.verifierCount)
	return c.recordRound(stats, func() ([][]byte, collective.Stats, error) {
		return c.root.Exchange(ctx, c.data.parts, operations, chosen.verifierCount)
	})
}
