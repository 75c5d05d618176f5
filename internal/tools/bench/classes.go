package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// ClassReport describes the timed queries of a set that have one class, one filter or one length of window.
type ClassReport struct {
	// Attribute is "window", "class" or "filter", and Name that field of the QueryReports.
	Attribute string `json:"attribute"`
	Name      string `json:"name"`
	// The distributions cover AnswerCount queries, and leave out FailedCount.
	AnswerCount int          `json:"answer_count"`
	FailedCount int          `json:"failed_count"`
	LatencyMS   Distribution `json:"latency_ms"`
	WorkerCPUMS Distribution `json:"worker_cpu_ms"`
	Rounds      Distribution `json:"rounds"`
	DiskBytes   Distribution `json:"disk_bytes"`
	// CoordinatorOverheadBytes is what crossed the coordinator's link, less the text of the result.
	CoordinatorOverheadBytes Distribution `json:"coordinator_overhead_bytes"`
}

const filterAttribute = "filter"

// summarizeClasses leaves out an attribute that all queries share.
func summarizeClasses(queries []QueryReport) (classes []ClassReport) {
	for _, attribute := range []struct {
		name     string
		getValue func(QueryReport) string
	}{
		{"window", func(q QueryReport) string { return q.Window }},
		{"class", func(q QueryReport) string { return q.Class }},
		{filterAttribute, func(q QueryReport) string { return q.Filter }},
	} {
		members := map[string][]QueryReport{}
		for _, query := range queries {
			members[attribute.getValue(query)] = append(members[attribute.getValue(query)], query)
		}
		for _, name := range slices.Sorted(maps.Keys(members)) {
			if len(members) > 1 {
				classes = append(classes, summarizeClass(attribute.name, name, members[name]))
			}
		}
	}
	return classes
}

func summarizeClass(attribute, name string, queries []QueryReport) ClassReport {
	answered := slices.DeleteFunc(slices.Clone(queries), func(q QueryReport) bool { return q.Error != "" })
	return ClassReport{
		Attribute: attribute, Name: name, AnswerCount: len(answered), FailedCount: len(queries) - len(answered),
		LatencyMS:   summarizeSamples(answered, func(q QueryReport) float64 { return q.LatencyMS }),
		WorkerCPUMS: summarizeSamples(answered, func(q QueryReport) float64 { return q.WorkerCPUMS }),
		Rounds:      summarizeSamples(answered, func(q QueryReport) float64 { return float64(q.Stats.Rounds) }),
		DiskBytes:   summarizeSamples(answered, func(q QueryReport) float64 { return float64(q.Stats.DiskBytes) }),
		CoordinatorOverheadBytes: summarizeSamples(answered, func(q QueryReport) float64 {
			return max(0, float64(q.Stats.CoordinatorBytes)-float64(q.ResultBytes))
		}),
	}
}

// writeClasses prints nothing for a set of one query. The filters are left to the JSON report, because a mix has dozens.
func (r *SetReport) writeClasses(output io.Writer) {
	classes := slices.DeleteFunc(slices.Clone(r.Classes), func(class ClassReport) bool { return class.Attribute == filterAttribute })
	if len(classes) == 0 {
		return
	}
	table := newTableWriter(output)
	fmt.Fprintf(table, "%s\tanswers\tfailed\tp50 ms\tp90 ms\tp99 ms\tmax ms\tCPU p50\tCPU p99\trounds\tmax rounds\tmean disk bytes\tmax coordinator overhead\n", r.Name)
	for _, class := range classes {
		latency := class.LatencyMS
		fmt.Fprintf(table, "  %s\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%s\t%s\t%.0f\t%.0f\t%s\t%s\n", class.Name, class.AnswerCount, class.FailedCount,
			latency.P50, latency.P90, latency.P99, latency.Max, formatCPUTime(class.WorkerCPUMS.P50), formatCPUTime(class.WorkerCPUMS.P99),
			class.Rounds.P50, class.Rounds.Max, FormatBytes(class.DiskBytes.Mean), FormatBytes(class.CoordinatorOverheadBytes.Max))
	}
	table.Flush()
	fmt.Fprintln(output)
}

func formatCPUTime(milliseconds float64) string {
	if milliseconds == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", milliseconds)
}
