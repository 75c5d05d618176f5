package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// Report is the result of a run.
type Report struct {
	Spec workload.Spec `json:"spec"`
	// MonthDays is the length of a month in the query sets.
	MonthDays int           `json:"month_days"`
	Cluster   ClusterReport `json:"cluster"`
	// Load is nil if the cluster already had the dataset.
	Load *WriteReport `json:"load"`
	Sets []*SetReport `json:"sets"`
	// IsChecked is false until CheckReports has judged the answers.
	IsChecked bool `json:"is_checked"`
}

// ClusterReport describes the cluster after the load and before the first query.
type ClusterReport struct {
	WorkerCount      int `json:"worker_count"`
	CoordinatorCount int `json:"coordinator_count"`
	RecordCount      int `json:"record_count"`

	// The remaining fields are set only for a local cluster.
	WorkerBandwidth        string  `json:"worker_bandwidth"`
	CoordinatorBandwidth   string  `json:"coordinator_bandwidth"`
	StartSeconds           float64 `json:"start_seconds"`
	DiskBytesPerRecordCopy float64 `json:"disk_bytes_per_record_copy"`
	// WorkerCPUSeconds is what all workers have used since their start, for the load and for compaction.
	WorkerCPUSeconds float64 `json:"worker_cpu_seconds"`
	// The private memory of the largest node of each role.
	WorkerPrivateBytes      int64 `json:"worker_private_bytes"`
	CoordinatorPrivateBytes int64 `json:"coordinator_private_bytes"`
}

// WriteReport describes a series of acknowledged batches.
type WriteReport struct {
	RecordCount      int     `json:"record_count"`
	Seconds          float64 `json:"seconds"`
	RecordsPerSecond float64 `json:"records_per_second"`
	BatchesPerSecond float64 `json:"batches_per_second"`
	// AcknowledgementMS includes retries, so its maximum is the time in which writes resume after a fault.
	AcknowledgementMS Distribution `json:"acknowledgement_ms"`
}

// SetReport describes one query set. The distributions cover its timed queries that succeeded.
type SetReport struct {
	Name       string  `json:"name"`
	Fault      string  `json:"fault,omitempty"`
	QueryCount int     `json:"query_count"`
	Seconds    float64 `json:"seconds"`

	// After the check, every query that an open loop did not have refused, warm-ups included, is in exactly one of these three. Errors also has the failed writes.
	CorrectCount int      `json:"correct_count"`
	WrongAnswers []string `json:"wrong_answers"`
	Errors       []string `json:"errors"`
	// RetryCount is the number of attempts that the client repeated.
	RetryCount int64 `json:"retry_count"`

	// LatencyMS is measured by the client.
	LatencyMS        Distribution  `json:"latency_ms"`
	BurstMS          *Distribution `json:"burst_ms,omitempty"`
	Rounds           Distribution  `json:"rounds"`
	NetworkBytes     Distribution  `json:"network_bytes"`
	RawBytesPercent  Distribution  `json:"raw_bytes_percent"`
	CoordinatorBytes Distribution  `json:"coordinator_bytes"`
	MaxNodeBytes     Distribution  `json:"max_node_bytes"`
	DiskBytes        Distribution  `json:"disk_bytes"`

	// WorkerCPUMS summarizes that field of Queries.
	WorkerCPUMS Distribution  `json:"worker_cpu_ms"`
	Classes     []ClassReport `json:"classes,omitempty"`

	FaultEffects *FaultReport    `json:"fault_effects,omitempty"`
	OpenLoop     *OpenLoopReport `json:"open_loop,omitempty"`
	Ingest       *WriteReport    `json:"ingest,omitempty"`
	// The CPU times of a local cluster include the writes and the analysts. They are too low if a node was restarted.
	WorkerCPUSeconds      float64 `json:"worker_cpu_seconds"`
	CoordinatorCPUSeconds float64 `json:"coordinator_cpu_seconds"`
	// CoordinatorBitsPerSecond is the mean load of the busiest direction of any coordinator's link.
	CoordinatorBitsPerSecond float64 `json:"coordinator_bits_per_second"`
	// LoopbackPayloadBytes is the kernel's count for the whole network namespace.
	LoopbackPayloadBytes  int64 `json:"loopback_payload_bytes"`
	PeakMemoryGrowthBytes int64 `json:"peak_memory_growth_bytes"`

	// Queries is sorted by latency.
	Queries []QueryReport `json:"queries"`
	// FailedQueries has the timed queries that Queries lacks.
	FailedQueries []QueryReport `json:"failed_queries,omitempty"`

	answers []*recordedAnswer
}

// QueryReport describes one timed query.
type QueryReport struct {
	SQL string `json:"sql"`
	// Class, Filter and Window are workload.Dataset's GetQueryClass, GetFilterClass and GetWindowClass.
	Class  string `json:"class"`
	Filter string `json:"filter"`
	Window string `json:"window"`
	Error  string `json:"error,omitempty"`
	// FirstRow is empty if the result has no rows.
	FirstRow  []string  `json:"first_row"`
	StartTime time.Time `json:"start_time"`
	LatencyMS float64   `json:"latency_ms"`
	// WorkerCPUMS is the CPU time of all workers meanwhile. It is zero unless the query ran alone on a local cluster.
	WorkerCPUMS float64 `json:"worker_cpu_ms"`
	// ResultBytes is the length of the result's values as text.
	ResultBytes int               `json:"result_bytes"`
	Stats       client.QueryStats `json:"stats"`
}

// Distribution summarizes samples. A percentile is the sample of rank ceil(p*n).
type Distribution struct {
	Mean float64 `json:"mean"`
	P50  float64 `json:"p50"`
	P90  float64 `json:"p90"`
	P99  float64 `json:"p99"`
	Max  float64 `json:"max"`
}

func summarizeSamples[T any](elements []T, getSample func(T) float64) Distribution {
	if len(elements) == 0 {
		return Distribution{}
	}
	samples, total := make([]float64, len(elements)), 0.0
	for index, element := range elements {
		samples[index] = getSample(element)
		total += samples[index]
	}
	slices.Sort(samples)
	count := len(samples)
	return Distribution{total / float64(count), samples[(count-1)/2], samples[(90*count-1)/100], samples[(99*count-1)/100], samples[count-1]}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return math.Round(duration.Seconds()*1e6) / 1e3
}

func summarizeDurations(durations []time.Duration) Distribution {
	return summarizeSamples(durations, convertToMilliseconds)
}

func newWriteReport(recordCount int, latencies []time.Duration, elapsed time.Duration) *WriteReport {
	seconds := elapsed.Seconds()
	return &WriteReport{
		RecordCount:       recordCount,
		Seconds:           seconds,
		RecordsPerSecond:  float64(recordCount) / seconds,
		BatchesPerSecond:  float64(len(latencies)) / seconds,
		AcknowledgementMS: summarizeDurations(latencies),
	}
}

func (r *SetReport) setQueries(dataset *workload.Dataset, timed []*execution, elapsed time.Duration) {
	r.QueryCount, r.Seconds = len(timed), elapsed.Seconds()
	byLatency := slices.SortedFunc(slices.Values(timed), func(a, b *execution) int { return cmp.Compare(a.getLatency(), b.getLatency()) })
	for _, execution := range byLatency {
		query := QueryReport{
			SQL: execution.sql, Class: dataset.GetQueryClass(execution.query), Filter: dataset.GetFilterClass(execution.query.Filter),
			Window: dataset.GetWindowClass(execution.query.Filter), StartTime: execution.start,
			LatencyMS: convertToMilliseconds(execution.getLatency()), WorkerCPUMS: convertToMilliseconds(execution.workerCPUTime),
		}
		if execution.err != nil {
			query.Error = execution.err.Error()
			r.FailedQueries = append(r.FailedQueries, query)
			continue
		}
		query.Stats = execution.stats
		if rows := execution.answer.Answer; len(rows) > 0 {
			query.FirstRow = rows[0]
		}
		for _, text := range slices.Concat(execution.answer.Answer...) {
			query.ResultBytes += len(text)
		}
		r.Queries = append(r.Queries, query)
	}
	r.Classes = summarizeClasses(slices.Concat(r.Queries, r.FailedQueries))
	r.WorkerCPUMS = summarizeSamples(r.Queries, func(q QueryReport) float64 { return q.WorkerCPUMS })
	r.LatencyMS = summarizeSamples(r.Queries, func(q QueryReport) float64 { return q.LatencyMS })
	r.Rounds = summarizeSamples(r.Queries, func(q QueryReport) float64 { return float64(q.Stats.Rounds) })
	r.NetworkBytes = summarizeSamples(r.Queries, func(q QueryReport) float64 { return float64(q.Stats.NetworkBytes) })
	r.CoordinatorBytes = summarizeSamples(r.Queries, func(q QueryReport) float64 { return float64(q.Stats.CoordinatorBytes) })
	r.MaxNodeBytes = summarizeSamples(r.Queries, func(q QueryReport) float64 { return float64(q.Stats.MaxNodeBytes) })
	r.DiskBytes = summarizeSamples(r.Queries, func(q QueryReport) float64 { return float64(q.Stats.DiskBytes) })
	r.RawBytesPercent = summarizeSamples(r.Queries, func(q QueryReport) float64 {
		return 100 * float64(q.Stats.NetworkBytes) / float64(max(1, q.Stats.RawBytes))
	})
}

func (r *SetReport) addOutcomes(executions []*execution) {
	for _, execution := range executions {
		if execution.err == nil {
			r.answers = append(r.answers, execution.answer)
		} else if !execution.isRefused() {
			r.Errors = append(r.Errors, fmt.Sprintf("%s: %v", execution.sql, execution.err))
		}
	}
}

// GetFailure returns an error if any query failed or had a wrong answer.
func (r *Report) GetFailure() error {
	var wrongAnswers, errs []string
	for _, set := range r.Sets {
		wrongAnswers, errs = append(wrongAnswers, set.WrongAnswers...), append(errs, set.Errors...)
	}
	if failures := slices.Concat(wrongAnswers, errs); len(failures) > 0 {
		return fmt.Errorf("%d wrong answers and %d errors; the first is: %s", len(wrongAnswers), len(errs), failures[0])
	}
	return nil
}
