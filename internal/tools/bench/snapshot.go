package bench

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	// maxMarkersPerReplay bounds the size of a replayed statement.
	maxMarkersPerReplay = 500
	replayConcurrency   = 16
	replayAttemptCount  = 2
)

// replayFunc runs sql on the snapshot that is being resolved.
type replayFunc func(sql string) ([][]string, error)

// classifyWrites returns the rows that a query running from start to end must have in its
// snapshot, and the writes that it may have too, in the order in which they were sent.
// A snapshot is taken early in its query, so the later ones of a slow query rarely need a replay.
func (h *writeHistory) classifyWrites(start, end time.Time) (requiredCounts []int, optional []rowRange) {
	requiredCounts = slices.Clone(h.initialCounts)
	var optionalWrites []write
	for shard, writes := range h.writes {
		index := sort.Search(len(writes), func(index int) bool { return !writes[index].acknowledgedAt.Before(start) })
		if index > 0 {
			requiredCounts[shard] = writes[index-1].endRow
		}
		for ; index < len(writes) && !writes[index].sentAt.After(end); index++ {
			optionalWrites = append(optionalWrites, writes[index])
		}
	}
	slices.SortStableFunc(optionalWrites, func(a, b write) int { return a.sentAt.Compare(b.sentAt) })
	for _, write := range optionalWrites {
		optional = append(optional, write.rowRange)
	}
	return requiredCounts, optional
}

// resolveSnapshot returns the row count of each shard in the snapshot of a query that ran
// from start to end and reported recordCount records. It fails if the snapshot lacks an
// acknowledged batch, or is not a set of whole batches that had been sent.
func (h *writeHistory) resolveSnapshot(dataset *workload.Dataset, start, end time.Time, recordCount int, replay replayFunc) ([]int, error) {
	rowCounts, optional := h.classifyWrites(start, end)
	if requiredCount := sumCounts(rowCounts); recordCount < requiredCount {
		return nil, fmt.Errorf("the snapshot has %d records, but %d were acknowledged before the query", recordCount, requiredCount)
	} else if recordCount == requiredCount {
		return rowCounts, nil
	}
	for candidates := range slices.Chunk(optional, maxMarkersPerReplay) {
		if sumCounts(rowCounts) == recordCount {
			break
		}
		included, err := findIncludedBatches(dataset, candidates, replay)
		if err != nil {
			return nil, fmt.Errorf("replay the snapshot: %w", err)
		}
		for _, rows := range included {
			if rows.startRow != rowCounts[rows.shard] {
				return nil, fmt.Errorf("the snapshot has row %d of shard %d but not row %d",
					rows.startRow, rows.shard, rowCounts[rows.shard])
			}
			rowCounts[rows.shard] = rows.endRow
		}
	}
	if foundCount := sumCounts(rowCounts); foundCount != recordCount {
		return nil, fmt.Errorf("the snapshot has %d records, but its batches have %d", recordCount, foundCount)
	}
	return rowCounts, nil
}

// markerColumns identify the marker of a batch, which is one of its records.
var markerColumns = [3]schema.ColumnID{workload.TimeColumn, workload.KeyColumn, workload.ValueColumn}

// findIncludedBatches returns the candidates whose marker is in the snapshot.
func findIncludedBatches(dataset *workload.Dataset, candidates []rowRange, replay replayFunc) ([]rowRange, error) {
	markers := make([][3]string, len(candidates))
	var records, markerRecords workload.Records
	for index, rows := range candidates {
		dataset.FillRecords(&records, rows.shard, rows.startRow, rows.endRow)
		row := dataset.FindRarestKey(&records)
		for position, id := range markerColumns {
			markers[index][position], markerRecords[id] = dataset.GetColumn(id).FormatValue(records[id][row]), append(markerRecords[id], records[id][row])
		}
	}
	var names, conditions []string
	for _, id := range markerColumns {
		names, conditions = append(names, dataset.GetColumn(id).Name), append(conditions, dataset.NewMembership(id, markerRecords[id]...).SQL)
	}
	// The bounds let the workers skip all segments but the newest.
	times := dataset.GetColumn(workload.TimeColumn)
	conditions = append(conditions, fmt.Sprintf("%s BETWEEN %s AND %s", times.Name,
		times.FormatLiteral(slices.Min(markerRecords[times.ID])), times.FormatLiteral(slices.Max(markerRecords[times.ID]))))
	resultRows, err := replay(fmt.Sprintf("SELECT %s, count(*) FROM %s WHERE %s GROUP BY %[1]s",
		strings.Join(names, ", "), dataset.TableName, strings.Join(conditions, " AND ")))
	if err != nil {
		return nil, err
	}
	isFound := map[[3]string]bool{}
	for _, row := range resultRows {
		isFound[[3]string(row)] = true
	}
	var included []rowRange
	for index, rows := range candidates {
		if isFound[markers[index]] {
			included = append(included, rows)
		}
	}
	return included, nil
}

// resolveSnapshots sets the RowCounts, the SnapshotViolation or the ReplayError of each successful execution.
func (s *session) resolveSnapshots(ctx context.Context, history *writeHistory, executions []*execution) {
	progress := s.newProgressCounter("snapshots resolved", len(executions))
	runConcurrently(len(executions), replayConcurrency, func(index int) {
		defer progress.increment()
		execution, answer := executions[index], executions[index].answer
		if answer == nil {
			return
		}
		var replayError, err error
		replay := func(sql string) (rows [][]string, _ error) {
			rows, replayError = s.replayQuery(ctx, client.QueryRequest{SQL: sql, Snapshot: answer.Snapshot}, index)
			return rows, replayError
		}
		answer.RowCounts, err = history.resolveSnapshot(s.dataset, execution.start, execution.end, int(execution.stats.SnapshotRecords), replay)
		if replayError != nil {
			answer.ReplayError = replayError.Error()
		} else if err != nil {
			answer.SnapshotViolation = err.Error()
		}
		if err != nil {
			s.logProgress("snapshot %s: %v", answer.Snapshot, err)
		}
	})
}

func (s *session) replayQuery(ctx context.Context, request client.QueryRequest, sequence int) (_ [][]string, err error) {
	for attempt := range replayAttemptCount {
		var response *client.QueryResponse
		if response, err = s.cluster.getCoordinator(sequence+attempt).Query(ctx, request); err == nil {
			return ConvertRows(response), nil
		}
	}
	return nil, err
}
