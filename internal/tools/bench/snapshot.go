package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	// maxWritesPerReplay bounds the size of a replayed statement.
	maxWritesPerReplay = 500
	replayConcurrency  = 16
	replayAttemptCount = 2
)

// errAmbiguousBatches leaves a snapshot unresolved, which fails the run but does not blame the engine.
// It takes consecutive batches without a record of their own, so in practice batches of one record.
var errAmbiguousBatches = errors.New("some batches consist of records that other batches have too; raise --ingest-batch-rows")

// replayFunc runs sql on the snapshot that is being resolved.
type replayFunc func(sql string) ([][]string, error)

// classifyWrites returns the rows that a query running from start to end must have in its
// snapshot, and the writes that it may have too, in the order in which they were sent.
// A snapshot is taken early in its query, so the later ones of a slow query rarely need a replay.
func (h *writeHistory) classifyWrites(start, end time.Time) (requiredCounts []int, optional []*write) {
	requiredCounts = slices.Clone(h.initialCounts)
	for shard, writes := range h.writes {
		index := sort.Search(len(writes), func(index int) bool { return !writes[index].acknowledgedAt.Before(start) })
		if index > 0 {
			requiredCounts[shard] = writes[index-1].endRow
		}
		for ; index < len(writes) && !writes[index].sentAt.After(end); index++ {
			optional = append(optional, writes[index])
		}
	}
	slices.SortStableFunc(optional, func(a, b *write) int { return a.sentAt.Compare(b.sentAt) })
	return requiredCounts, optional
}

// resolveSnapshot returns the row count of each shard in the snapshot of a query that ran
// from start to end and had recordCount records, retracted ones included. It fails if the snapshot lacks an
// acknowledged batch, or is not a set of whole batches that had been sent. It requires assignMarkers.
func (h *writeHistory) resolveSnapshot(dataset *workload.Dataset, start, end time.Time, recordCount int, replay replayFunc) ([]int, error) {
	requiredCounts, optional := h.classifyWrites(start, end)
	if requiredCount := sumCounts(requiredCounts); recordCount < requiredCount {
		return nil, fmt.Errorf("the snapshot has %d records, but %d were acknowledged before the query", recordCount, requiredCount)
	}
	search := snapshotSearch{requiredCounts: requiredCounts, markerCounts: map[*marker]int{}}
	violation := search.findRowCounts(recordCount)
	for writes := range slices.Chunk(optional, maxWritesPerReplay) {
		if violation == nil {
			break
		}
		if err := search.addCandidates(dataset, writes, replay); err != nil {
			return nil, fmt.Errorf("replay the snapshot: %w", err)
		}
		violation = search.findRowCounts(recordCount)
	}
	if violation != nil {
		return nil, violation
	}
	return search.rowCounts, nil
}

// snapshotSearch finds the candidates that a snapshot includes.
type snapshotSearch struct {
	requiredCounts []int
	// candidates are optional writes, and markerCounts has the snapshot's count of each of their markers.
	candidates   []*write
	markerCounts map[*marker]int
	// rowCounts is the result of findRowCounts.
	rowCounts []int
}

// addCandidates counts the markers of writes in the snapshot.
func (s *snapshotSearch) addCandidates(dataset *workload.Dataset, writes []*write, replay replayFunc) error {
	var markers []*marker
	for _, write := range writes {
		markers = append(markers, write.markers...)
	}
	resultRows, err := replay(formatMarkerQuery(dataset, markers))
	if err != nil {
		return err
	}
	counts, columns := map[record]int{}, dataset.ListColumns()
	for _, row := range resultRows {
		var content record
		for index := range columns {
			content[columns[index].ID], _ = columns[index].ParseValue(row[index])
		}
		if counts[content], err = strconv.Atoi(row[len(columns)]); err != nil {
			return err
		}
	}
	for _, marker := range markers {
		s.markerCounts[marker] = counts[marker.record]
	}
	s.candidates = append(s.candidates, writes...)
	return nil
}

// formatMarkerQuery returns a statement whose result has each of markers that is present, followed by its count.
func formatMarkerQuery(dataset *workload.Dataset, markers []*marker) string {
	var times, keys []int64
	for _, marker := range markers {
		times, keys = append(times, marker.record[workload.TimeColumn]), append(keys, marker.record[workload.KeyColumn])
	}
	// The window lets the workers skip all segments but the newest.
	filter := workload.Filter{StartTime: slices.Min(times), EndTime: slices.Max(times) + 1, Conditions: []workload.Condition{
		dataset.NewMembership(workload.TimeColumn, times...), dataset.NewMembership(workload.KeyColumn, keys...),
	}}
	return fmt.Sprintf("SELECT %s, count(*) FROM %s WHERE %s GROUP BY %[1]s",
		dataset.JoinColumns(", ", func(column *workload.Column) string { return column.Name }),
		dataset.TableName, dataset.FormatFilter(&workload.PostgreSQL, filter))
}

// findRowCounts sets rowCounts to the required rows and the included candidates. It fails
// unless those are a prefix of each shard, explain every marker's count and add up to recordCount.
func (s *snapshotSearch) findRowCounts(recordCount int) error {
	s.rowCounts = slices.Clone(s.requiredCounts)
	var ambiguous []*write
	firstMissingRows := map[int]int{}
	for _, write := range s.candidates {
		switch missingRow, hasGap := firstMissingRows[write.shard]; {
		case write.isAmbiguous():
			ambiguous = append(ambiguous, write)
		case s.markerCounts[write.markers[0]] == 0:
			if !hasGap {
				firstMissingRows[write.shard] = write.startRow
			}
		case hasGap:
			return fmt.Errorf("the snapshot has row %d of shard %d but not row %d", write.startRow, write.shard, missingRow)
		default:
			s.rowCounts[write.shard] = write.endRow
		}
	}
	for _, write := range ambiguous {
		s.includeIfPossible(write)
	}
	err := s.checkRowCounts(recordCount)
	if err != nil && len(ambiguous) > 0 {
		return fmt.Errorf("%w; with one choice among %d such batches, %w", errAmbiguousBatches, len(ambiguous), err)
	}
	return err
}

// includeIfPossible includes an ambiguous write if the snapshot has enough of each of its records.
// All of them are markers, so every choice that passes checkRowCounts consists of the same records.
func (s *snapshotSearch) includeIfPossible(write *write) {
	if s.rowCounts[write.shard] != write.startRow {
		return
	}
	s.rowCounts[write.shard] = write.endRow
	if slices.ContainsFunc(write.markers, func(m *marker) bool { return m.countRows(s.rowCounts) > s.markerCounts[m] }) {
		s.rowCounts[write.shard] = write.startRow
	}
}

func (s *snapshotSearch) checkRowCounts(recordCount int) error {
	if foundCount := sumCounts(s.rowCounts); foundCount != recordCount {
		return fmt.Errorf("the snapshot has %d records, but its batches have %d", recordCount, foundCount)
	}
	for marker, count := range s.markerCounts {
		if expectedCount := marker.countRows(s.rowCounts); count != expectedCount {
			return fmt.Errorf("the snapshot has row %d of shard %d %d times, expected %d", marker.rows[0].row, marker.rows[0].shard, count, expectedCount)
		}
	}
	return nil
}

// resolveSnapshots sets the RowCounts, the SnapshotViolation or the ReplayError of each successful execution.
func (s *session) resolveSnapshots(ctx context.Context, history *writeHistory, executions []*execution) {
	retractedCount := s.countRetractedRows()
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
		answer.RowCounts, err = history.resolveSnapshot(s.dataset, execution.start, execution.end, int(execution.stats.SnapshotRecords)+retractedCount, replay)
		if replayError != nil || errors.Is(err, errAmbiguousBatches) {
			answer.ReplayError = err.Error()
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
