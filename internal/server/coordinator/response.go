package coordinator

import (
	"strconv"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// FormatResponse returns the result as HTTP clients receive it, and as receipts digest it. Rows must not change afterwards.
func (r *Result) FormatResponse() *client.QueryResponse {
	if r.texts == nil {
		r.texts = formatRows(r.Columns, r.Rows)
	}
	response := &client.QueryResponse{
		Columns: make([]client.Column, len(r.Columns)), Rows: r.texts,
		Command: r.Command, Batch: r.Batch.String(), Receipt: r.Receipt, TimeBounds: formatWindow(r.Window), RetainedSince: maybeFormatTime(r.RetainedSince),
		Stats: formatStats(&r.Stats, r.Elapsed),
	}
	if r.AreStatsWithheld {
		response.Stats = client.QueryStats{ElapsedMS: response.Stats.ElapsedMS, Withheld: true}
	}
	if r.Snapshot != 0 {
		response.Snapshot = strconv.FormatUint(uint64(r.Snapshot), 10)
	}
	for index, column := range r.Columns {
		response.Columns[index] = client.Column{Name: column.Name, Type: column.Type.String()}
	}
	return response
}

func maybeFormatTime(instant *int64) *time.Time {
	if instant == nil {
		return nil
	}
	return new(time.UnixMicro(*instant).UTC())
}

// formatWindow leaves a bound open if it excludes no timestamp that can be stored.
func formatWindow(window *plan.Window) *client.TimeBounds {
	if window == nil {
		return nil
	}
	bounds := new(client.TimeBounds)
	if window.Min > batch.MinTimestamp {
		bounds.Start = new(time.UnixMicro(min(window.Min, batch.MaxTimestamp)).UTC())
	}
	if window.Max < batch.MaxTimestamp {
		bounds.End = new(time.UnixMicro(max(window.Max+1, batch.MinTimestamp)).UTC())
	}
	return bounds
}

func formatStats(stats *dispatch.Stats, elapsed time.Duration) client.QueryStats {
	formatted := client.QueryStats{
		NetworkBytes: stats.NetworkBytes, CoordinatorBytes: stats.CoordinatorBytes, MaxNodeBytes: stats.MaxNodeBytes,
		DiskBytes: stats.DiskBytes, RawBytes: stats.RawBytes, SnapshotRecords: stats.SnapshotRecords,
		Rounds: stats.RoundCount, ElapsedMS: toMilliseconds(elapsed), Cached: stats.Cached, Profile: maybeFormatProfile(stats),
	}
	for _, round := range stats.Rounds {
		formatted.RoundDetails = append(formatted.RoundDetails, client.RoundDetails{
			Method: round.Method, Bound: round.Bound, Candidates: round.Candidates, Bytes: round.Bytes,
			ElapsedMS: toMilliseconds(round.Elapsed), SlowestNode: round.SlowestNode, Hedges: round.Hedges, Duplicates: round.Duplicates,
		})
	}
	return formatted
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
