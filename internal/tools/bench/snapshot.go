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

// maxMarkersPerReplay bounds the size of a replayed statement.
const maxMarkersPerReplay = 500

// replayFunc runs sql on the snapshot that is being resolved.
type replayFunc func(sql string) ([][]string, error)

// classifyWrites returns the rows that a query running from start to end must have in its
// snapshot, and the writes that it may have too, in row order within each shard.
func (h *writeHistory) classifyWrites(start, end time.Time) (requiredCounts []int, optional []rowRange) {
	requiredCounts = slices.Clone(h.initialCounts)
	for shard, writes := range h.writes {
		index := sort.Search(len(writes), func(index int) bool { return !writes[index].acknowledgedAt.Before(start) })
		if index > 0 {
			requiredCounts[shard] = writes[index-1].endRow
		}
		for ; index < len(writes) && !writes[index].sentAt.After(end); index++ {
			optional = append(optional, writes[index].rowRange)
		}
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

// resolveSnapshots sets the rowCounts or the snapshotError of each successful execution.
func (s *session) resolveSnapshots(ctx context.Context, history *writeHistory, executions []*execution) {
	runConcurrently(len(executions), 4, func(index int) {
		execution := executions[index]
		if execution.err != nil {
			return
		}
		replay := func(sql string) ([][]string, error) {
			response, err := s.cluster.getCoordinator(index).Query(ctx, client.QueryRequest{
				SQL:      sql,
				Snapshot: execution.response.Snapshot,
			})
			if err != nil {
				return nil, err
			}
			return ConvertRows(response), nil
		}
		recordCount := int(execution.response.Stats.SnapshotRecords)
		execution.rowCounts, execution.snapshotError = history.resolveSnapshot(s.dataset, execution.start, execution.end, recordCount, replay)
	})
}
