package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/shardstat/shardstat/internal/query/sql"
)

func (c *Coordinator) executeExplain(ctx context.Context, request *Request, statement *sql.Explain) (*Result, error) {
	start := time.Now()
	execution, err := c.startSelect(ctx, request, statement.Select)
	if err != nil {
		return nil, err
	}
	defer execution.release()
	var bound *sql.Bound
	if statement.Analyze {
		bound, err = execution.run(ctx, statement.Select)
	} else {
		execution.environment.RunSubquery = nil
		bound, err = execution.bindStatement(ctx, statement.Select)
	}
	if err != nil {
		return nil, err
	}
	result, lines := execution.newResult(bound), bound.DescribePlans()
	if statement.Analyze && request.User.Restriction.HidesRows() {
		lines = append(lines, fmt.Sprintf("Execution: rows=%d time=%.3f ms", len(result.Rows), toMilliseconds(time.Since(start))))
	} else if statement.Analyze {
		lines = append(lines, describeExecution(result, time.Since(start))...)
	}
	result.Command, result.Columns, result.Rows = "EXPLAIN", explainColumns, nil
	for _, line := range lines {
		result.Rows = append(result.Rows, newTextRow(line))
	}
	return result, nil
}

// describeExecution returns the lines that EXPLAIN ANALYZE adds to the plan.
func describeExecution(result *Result, elapsed time.Duration) []string {
	stats := &result.Stats
	lines := []string{fmt.Sprintf("Snapshot %d: records=%d raw_bytes=%d", result.Snapshot, stats.SnapshotRecords, stats.RawBytes)}
	for index, round := range stats.Rounds {
		candidates := "all"
		if round.Candidates > 0 {
			candidates = strconv.FormatUint(round.Candidates, 10)
		}
		lines = append(lines, fmt.Sprintf("Round %d: method=%s bound=%s candidates=%s bytes=%d time=%.3f ms slowest_node=%s hedges=%d duplicates=%d",
			index+1, round.Method, cmp.Or(round.Bound, "none"), candidates, round.Bytes,
			toMilliseconds(round.Elapsed), cmp.Or(round.SlowestNode, "none"), round.Hedges, round.Duplicates))
	}
	return append(lines,
		fmt.Sprintf("Network: bytes=%d coordinator_bytes=%d max_node_bytes=%d",
			stats.NetworkBytes, stats.CoordinatorBytes, stats.MaxNodeBytes),
		fmt.Sprintf("Disk: bytes=%d", stats.DiskBytes),
		fmt.Sprintf("Execution: rows=%d time=%.3f ms cached=%t", len(result.Rows), toMilliseconds(elapsed), stats.Cached))
}
