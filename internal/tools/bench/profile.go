package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// profileRow is one line of the table that says where the time goes. Its value is computed for each query.
type profileRow struct {
	name     string
	getValue func(*QueryReport) float64
}

// sumRounds returns the function that adds getValue over the rounds of a query.
func sumRounds(getValue func(round *client.RoundProfile, elapsedMS float64) float64) func(*QueryReport) float64 {
	return func(query *QueryReport) (total float64) {
		for index := range query.Stats.Profile.Rounds {
			total += getValue(&query.Stats.Profile.Rounds[index], query.Stats.RoundDetails[index].ElapsedMS)
		}
		return total
	}
}

// measureRoundTime returns the time during which at least one round of query ran.
func measureRoundTime(query *QueryReport) (totalMS float64) {
	var intervals [][2]float64
	for index, round := range query.Stats.Profile.Rounds {
		intervals = append(intervals, [2]float64{round.StartMS, round.StartMS + query.Stats.RoundDetails[index].ElapsedMS})
	}
	slices.SortFunc(intervals, func(a, b [2]float64) int { return cmp.Compare(a[0], b[0]) })
	endMS := 0.0
	for _, interval := range intervals {
		totalMS += max(0, interval[1]-max(interval[0], endMS))
		endMS = max(endMS, interval[1])
	}
	return totalMS
}

func sumPhases(task *client.TaskProfile) float64 {
	return task.RequestMS + task.ComputeMS + task.DiskMS + task.CoreWaitMS + task.OtherWaitMS + task.ReplyMS
}

func listTaskRows(prefix string, getTask func(*client.RoundProfile) *client.TaskProfile) []profileRow {
	newRow := func(name string, getValue func(*client.TaskProfile) float64) profileRow {
		return profileRow{prefix + name, sumRounds(func(round *client.RoundProfile, _ float64) float64 { return getValue(getTask(round)) })}
	}
	return []profileRow{
		newRow("waiting for the request", func(t *client.TaskProfile) float64 { return t.RequestMS }),
		newRow("computing", func(t *client.TaskProfile) float64 { return t.ComputeMS }),
		newRow("reading files", func(t *client.TaskProfile) float64 { return t.DiskMS }),
		newRow("waiting for a core", func(t *client.TaskProfile) float64 { return t.CoreWaitMS }),
		newRow("waiting for memory or locks", func(t *client.TaskProfile) float64 { return t.OtherWaitMS }),
		newRow("sending the reply", func(t *client.TaskProfile) float64 { return t.ReplyMS }),
		newRow("(CPU time of its process)", func(t *client.TaskProfile) float64 { return t.ProcessCPUMS }),
		newRow("(million records)", func(t *client.TaskProfile) float64 { return float64(t.Records) / 1e6 }),
		newRow("(MB read)", func(t *client.TaskProfile) float64 { return float64(t.DiskBytes) / 1e6 }),
	}
}

var profileRows = slices.Concat([]profileRow{
	{"latency", func(q *QueryReport) float64 { return q.LatencyMS }},
	{"client and HTTP", func(q *QueryReport) float64 { return q.LatencyMS - q.Stats.ElapsedMS }},
	{"coordinator: snapshot, plan and receipt", func(q *QueryReport) float64 { return q.Stats.ElapsedMS - q.Stats.Profile.DispatchMS }},
	{"admission queue", func(q *QueryReport) float64 { return q.Stats.Profile.QueueMS }},
	{"to the driver and back", func(q *QueryReport) float64 {
		return q.Stats.Profile.DispatchMS - q.Stats.Profile.QueueMS - q.Stats.Profile.DriverMS
	}},
	{"driver outside the rounds", func(q *QueryReport) float64 { return q.Stats.Profile.DriverMS - measureRoundTime(q) }},
	{"rounds", measureRoundTime},
	{"(round count)", func(q *QueryReport) float64 { return float64(q.Stats.Rounds) }},
	{"rounds: until half of the tasks had finished", sumRounds(func(r *client.RoundProfile, _ float64) float64 { return r.HalfMS })},
	{"rounds: from half to 90%", sumRounds(func(r *client.RoundProfile, _ float64) float64 { return r.P90MS - r.HalfMS })},
	{"rounds: from 90% to the last", sumRounds(func(r *client.RoundProfile, _ float64) float64 { return r.LastMS - r.P90MS })},
	{"rounds: then merging", sumRounds(func(r *client.RoundProfile, _ float64) float64 { return r.MergeMS })},
	{"rounds: then sending to the driver", sumRounds(func(r *client.RoundProfile, elapsedMS float64) float64 { return elapsedMS - r.LastMS - r.MergeMS })},
}, listTaskRows("first 90%: ", func(r *client.RoundProfile) *client.TaskProfile { return &r.Mean }), []profileRow{
	{"first 90%: waiting for the others of them", sumRounds(func(r *client.RoundProfile, _ float64) float64 { return r.P90MS - sumPhases(&r.Mean) })},
}, listTaskRows("last task: ", func(r *client.RoundProfile) *client.TaskProfile { return &r.Last }))

// writeProfile prints the means of the typical queries, which are the tenth around the median, and of the slowest 1%.
func (r *SetReport) writeProfile(output io.Writer) {
	queries := slices.DeleteFunc(slices.Clone(r.Queries), func(query QueryReport) bool { return query.Stats.Profile == nil })
	count := len(queries)
	if count == 0 {
		return
	}
	typical, slowest := queries[(count-1)*45/100:(count-1)*55/100+1], queries[count-(count+99)/100:]
	table := newTableWriter(output)
	fmt.Fprintf(table, "%s: where the time goes, ms\ttypical (%d)\tslowest 1%% (%d)\tall (%d)\n", r.Name, len(typical), len(slowest), count)
	for _, row := range profileRows {
		fmt.Fprint(table, "  ", row.name)
		for _, group := range [][]QueryReport{typical, slowest, queries} {
			fmt.Fprintf(table, "\t%.1f", summarizeSamples(group, func(query QueryReport) float64 { return row.getValue(&query) }).Mean)
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	fmt.Fprintf(output, "  time from 90%% to the last, by the last node: %s\n", describeTail(queries, getLastNode))
	fmt.Fprintf(output, "  by cause: %s\n  by cause, in the slowest 1%%: %s\n\n", describeTail(queries, findTailCause), describeTail(slowest, findTailCause))
}

func getLastNode(round *client.RoundProfile) string { return round.LastNode }

// findTailCause names the phase in which the last task lost the most time against the mean of the first 90%.
func findTailCause(round *client.RoundProfile) string {
	if round.LastIsRepeated {
		return "hedge or retry"
	}
	last, mean := &round.Last, &round.Mean
	// The time with a core is divided into what the process did not get to run, what more records explain, and the rest.
	descheduledMS := max(0, last.ComputeMS-last.ProcessCPUMS)
	expectedMS := mean.ComputeMS * float64(last.Records) / float64(max(1, mean.Records))
	excess := map[string]float64{
		"network or a stalled process": last.RequestMS + last.ReplyMS - mean.RequestMS - mean.ReplyMS,
		"descheduled":                  descheduledMS,
		"more records":                 min(expectedMS, last.ComputeMS-descheduledMS) - mean.ComputeMS,
		"more CPU time per record":     last.ComputeMS - descheduledMS - expectedMS,
		"disk":                         last.DiskMS - mean.DiskMS,
		"waiting for a core":           last.CoreWaitMS - mean.CoreWaitMS,
		"memory or locks":              last.OtherWaitMS - mean.OtherWaitMS,
	}
	return sortKeysByValue(excess)[0]
}

// describeTail lists the largest shares of the time from 90% to the last task, over all rounds of queries.
func describeTail(queries []QueryReport, getKey func(*client.RoundProfile) string) string {
	const maxListedCount = 6
	tails, totalMS := map[string]float64{}, 0.0
	for _, query := range queries {
		for _, round := range query.Stats.Profile.Rounds {
			if tailMS := round.LastMS - round.P90MS; tailMS > 0 {
				tails[getKey(&round)] += tailMS
				totalMS += tailMS
			}
		}
	}
	var shares []string
	for _, key := range sortKeysByValue(tails)[:min(len(tails), maxListedCount)] {
		shares = append(shares, fmt.Sprintf("%s %.0f%%", key, 100*tails[key]/totalMS))
	}
	return cmp.Or(strings.Join(shares, ", "), "none")
}

// sortKeysByValue returns the keys in descending order of their values.
func sortKeysByValue(values map[string]float64) []string {
	return slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
}

// formatRoundProfile returns the columns that a profile adds to a line of WriteRounds.
func formatRoundProfile(round *client.RoundProfile) string {
	formatTask := func(task *client.TaskProfile) string {
		return fmt.Sprintf("%.1f/%.1f/%.1f/%.1f/%.1f/%.1f", task.RequestMS, task.ComputeMS, task.DiskMS, task.CoreWaitMS, task.OtherWaitMS, task.ReplyMS)
	}
	return fmt.Sprintf("\t%.1f\t%.1f\t%.1f\t%s\t%s\t%s", round.HalfMS, round.P90MS, round.LastMS, formatTask(&round.Mean), formatTask(&round.Last), findTailCause(round))
}

const roundProfileHeader = "\thalf\t90%\tlast\tmean: request/compute/disk/core/other/reply\tlast task\tcause"
