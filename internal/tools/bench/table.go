package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// WriteTable prints the report for a terminal.
func (r *Report) WriteTable(output io.Writer) {
	r.writeCluster(output)
	if r.Load != nil {
		fmt.Fprintf(output, "load: %s\n", r.Load)
	}
	if slices.ContainsFunc(r.Sets, func(set *SetReport) bool { return set.QueryCount > 0 }) {
		r.writeLatencies(output)
	}
	for _, set := range r.Sets {
		set.writeClasses(output)
		set.writeProfile(output)
	}
	for _, set := range r.Sets {
		set.writeConditions(output)
	}
	if !r.IsChecked && len(r.Sets) > 0 {
		fmt.Fprintln(output, "the answers are recorded, and not checked yet")
	}
}

func (r *Report) writeLatencies(output io.Writer) {
	table := newTableWriter(output)
	fmt.Fprintln(table, "\nset\tqueries\tp50 ms\tp99 ms\tmax ms\tCPU p50\tCPU p99\trounds\tmax rounds\tbytes\tmax bytes\tof raw\tcoordinator\tbusiest node\t"+
		"disk bytes\tof a copy\twrong\terrors")
	for _, set := range r.Sets {
		if set.QueryCount == 0 {
			continue
		}
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t%s\t%s\t%.0f\t%.0f\t%s\t%s\t%.3g%%\t%s\t%s\t%s\t%s\t%d\t%d\n",
			set.Name, set.QueryCount, set.LatencyMS.P50, set.LatencyMS.P99, set.LatencyMS.Max,
			formatCPUTime(set.WorkerCPUMS.P50), formatCPUTime(set.WorkerCPUMS.P99), set.Rounds.P50, set.Rounds.Max,
			FormatBytes(set.NetworkBytes.P50), FormatBytes(set.NetworkBytes.Max), set.RawBytesPercent.P50,
			FormatBytes(set.CoordinatorBytes.P50), FormatBytes(set.MaxNodeBytes.P50),
			FormatBytes(set.DiskBytes.P50), r.Cluster.formatStoredShare(set.DiskBytes.P50), len(set.WrongAnswers), len(set.Errors))
	}
	table.Flush()
	fmt.Fprintln(output)
}

// formatStoredShare relates byteCount to one copy of the stored data, whose size only a local cluster tells.
func (c *ClusterReport) formatStoredShare(byteCount float64) string {
	if c.DiskBytesPerRecordCopy == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2g%%", 100*byteCount/(c.DiskBytesPerRecordCopy*float64(c.RecordCount)))
}

func newTableWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func (r *Report) writeCluster(output io.Writer) {
	spec, cluster := &r.Spec, &r.Cluster
	fmt.Fprintf(output, "data: %d records in %d shards; %d %s keys, Zipf exponent %g, %s routing; %s values; seed %d",
		cluster.RecordCount, spec.ShardCount, spec.KeyCount, spec.KeyType, spec.Exponent, spec.Routing, spec.Values, spec.Seed)
	if spec.Days > 1 {
		fmt.Fprintf(output, "; %d days, and a month of %d", spec.Days, r.MonthDays)
	}
	if spec.HotShardShare > 0 {
		fmt.Fprintf(output, "; %.0f%% in one shard", 100*spec.HotShardShare)
	}
	if spec.HotKeyShare > 0 {
		fmt.Fprintf(output, "; %.0f%% on one key", 100*spec.HotKeyShare)
	}
	fmt.Fprintln(output)
	if cluster.StartSeconds == 0 {
		fmt.Fprintf(output, "cluster: %d workers, %d coordinators\n", cluster.WorkerCount, cluster.CoordinatorCount)
		return
	}
	fmt.Fprintf(output, "cluster: %d workers (%s), %d coordinators (%s), ready in %.1f s; the workers had used %.1f CPU s before the queries\n",
		cluster.WorkerCount, cmp.Or(cluster.WorkerBandwidth, "unlimited"),
		cluster.CoordinatorCount, cmp.Or(cluster.CoordinatorBandwidth, "unlimited"), cluster.StartSeconds, cluster.WorkerCPUSeconds)
	fmt.Fprintf(output, "footprint: %.1f bytes per record per copy; idle private memory at most %s per worker, %s per coordinator\n",
		cluster.DiskBytesPerRecordCopy, FormatBytes(float64(cluster.WorkerPrivateBytes)), FormatBytes(float64(cluster.CoordinatorPrivateBytes)))
}

// writeConditions prints what happened around the queries.
func (r *SetReport) writeConditions(output io.Writer) {
	fmt.Fprintf(output, "%s: %.1f s; coordinator link %.2f Mbit/s; worker memory +%s; %d retries; %d answers found correct", r.Name, r.Seconds,
		r.CoordinatorBitsPerSecond/1e6, FormatBytes(float64(r.PeakMemoryGrowthBytes)), r.RetryCount, r.CorrectCount)
	if r.Fault != "" {
		fmt.Fprintf(output, "; fault: %s", r.Fault)
	}
	if r.BurstMS != nil {
		fmt.Fprintf(output, "; burst p50 %.0f ms, max %.0f ms", r.BurstMS.P50, r.BurstMS.Max)
	}
	if loop := r.OpenLoop; loop != nil {
		fmt.Fprintf(output, "\n  open loop: %.0f queries/s offered, goodput %.0f/s, %d refused; sent at most %.1f ms late at p99",
			loop.OfferedPerSecond, loop.GoodputPerSecond, loop.RefusedCount, loop.SendDelayMS.P99)
	}
	if answerCount := float64(len(r.Queries)); r.OpenLoop != nil && r.WorkerCPUSeconds > 0 && answerCount > 0 {
		fmt.Fprintf(output, "\n  CPU per answer, with all other work: %.2f ms on the workers, %.2f ms on the coordinators",
			1e3*r.WorkerCPUSeconds/answerCount, 1e3*r.CoordinatorCPUSeconds/answerCount)
	}
	if effects := r.FaultEffects; effects != nil {
		fmt.Fprintf(output, "\n  from %s after the fault: p50 %.1f ms, p99 %.1f ms; slowest write through a healthy worker: %.0f ms",
			failoverTime, effects.LaterLatencyMS.P50, effects.LaterLatencyMS.P99, effects.MaxAcknowledgementMS)
		effects.writeCopyLines(output)
	}
	if r.Ingest != nil {
		fmt.Fprintf(output, "\n  ingest: %s", r.Ingest)
	}
	fmt.Fprintln(output)
}

func (r *WriteReport) String() string {
	return fmt.Sprintf("%.0f records/s, %.0f batches/s; acknowledgement p50 %.1f ms, p99 %.1f ms, max %.1f ms",
		r.RecordsPerSecond, r.BatchesPerSecond, r.AcknowledgementMS.P50, r.AcknowledgementMS.P99, r.AcknowledgementMS.Max)
}

// WriteRounds prints the rounds of each set's median query and of its slowestCount slowest ones.
func (r *Report) WriteRounds(output io.Writer, slowestCount int) {
	for _, set := range r.Sets {
		for index, query := range set.Queries {
			if index != (len(set.Queries)-1)/2 && index < len(set.Queries)-slowestCount {
				continue
			}
			fmt.Fprintf(output, "\n%s, rank %d of %d by latency, %.1f ms, %s from disk: %s\n",
				set.Name, index+1, len(set.Queries), query.LatencyMS, FormatBytes(float64(query.Stats.DiskBytes)), query.SQL)
			table := newTableWriter(output)
			fmt.Fprint(table, "  round\tmethod\tbound\tcandidates\tbytes\tms\tslowest node\thedges")
			profile := query.Stats.Profile
			if profile != nil {
				fmt.Fprint(table, roundProfileHeader)
			}
			for roundIndex, round := range query.Stats.RoundDetails {
				fmt.Fprintf(table, "\n  %d\t%s\t%s\t%d\t%s\t%.1f\t%s\t%d", roundIndex+1, round.Method, round.Bound,
					round.Candidates, FormatBytes(float64(round.Bytes)), round.ElapsedMS, round.SlowestNode, round.Hedges)
				if profile != nil {
					fmt.Fprint(table, formatRoundProfile(&profile.Rounds[roundIndex]))
				}
			}
			fmt.Fprintln(table)
			table.Flush()
		}
	}
}

// FormatBytes returns byteCount with three significant digits and a decimal unit.
func FormatBytes(byteCount float64) string {
	units := []string{"B", "KB", "MB", "GB", "TB"}
	for byteCount >= 999.5 && len(units) > 1 {
		byteCount, units = byteCount/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", byteCount, units[0])
}
