package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
)

const (
	pendingCompactionsMetric = "shardstat_store_pending_compactions"
	pageCacheBytesMetric     = "shardstat_page_cache_bytes"
	sentBytesMetric          = "shardstat_link_sent_bytes_total"
	receivedBytesMetric      = "shardstat_link_received_bytes_total"

	scrapeConcurrency      = 16
	compactionPollInterval = 200 * time.Millisecond
	// scrapeSpacing limits the rate of polls. On a shared machine they took a quarter of the processor time from the compactions.
	scrapeSpacing = 3 * time.Millisecond
)

// sumSamples adds the samples of metric, whatever their labels, in the Prometheus text format.
func sumSamples(exposition, metric string) (total float64, isFound bool) {
	for line := range strings.Lines(exposition) {
		if strings.HasPrefix(line, metric+" ") || strings.HasPrefix(line, metric+"{") {
			sample, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			total, isFound = total+sample, true
		}
	}
	return total, isFound
}

// fetchMetrics returns the metrics of worker. It repeats a failed scrape for the client's RetryTimeout, because
// an overloaded worker can miss one, and would then appear to have neither pending work nor a page cache.
func (s *session) fetchMetrics(ctx context.Context, worker node) (string, error) {
	for deadline := time.Now().Add(cmp.Or(s.config.Client.RetryTimeout, client.DefaultRetryTimeout)); ; {
		exposition, err := worker.client.GetMetrics(ctx)
		if err == nil || time.Now().After(deadline) || clock.Sleep(ctx, compactionPollInterval) != nil {
			return string(exposition), err
		}
	}
}

// waitForCompaction returns once every worker that answers has been seen without pending work.
func (s *session) waitForCompaction(ctx context.Context) error {
	if s.config.Load.SkipCompactionWait {
		return nil
	}
	lastLog := time.Now()
	for busy := slices.Clone(s.cluster.workers); ; _ = clock.Sleep(ctx, max(compactionPollInterval, time.Duration(len(busy))*scrapeSpacing)) {
		errs := make([]error, len(busy))
		runConcurrently(len(busy), scrapeConcurrency, func(index int) {
			exposition, scrapeError := s.fetchMetrics(ctx, busy[index])
			if pendingCount, isFound := sumSamples(exposition, pendingCompactionsMetric); scrapeError == nil && !isFound {
				errs[index] = fmt.Errorf("worker %s does not export %s", busy[index].id, pendingCompactionsMetric)
			} else if pendingCount == 0 {
				busy[index].client = nil
			}
		})
		if err := cmp.Or(errs...); err != nil {
			return err
		}
		if busy = slices.DeleteFunc(busy, func(worker node) bool { return worker.client == nil }); len(busy) == 0 {
			return ctx.Err()
		}
		if time.Since(lastLog) > progressInterval {
			lastLog = time.Now()
			s.logProgress("%d workers are compacting", len(busy))
		}
	}
}

// linkBytes counts the bytes that one node has sent and received since it started.
type linkBytes struct{ sent, received float64 }

// subtract returns zero for a node that restarted or did not answer.
func (b linkBytes) subtract(earlier linkBytes) linkBytes {
	return linkBytes{max(0, b.sent-earlier.sent), max(0, b.received-earlier.received)}
}

func (b linkBytes) getTotal() float64 { return b.sent + b.received }

// readLinkBytes returns zero for a node that does not answer.
func readLinkBytes(ctx context.Context, nodes []node) []linkBytes {
	counts := make([]linkBytes, len(nodes))
	runConcurrently(len(nodes), scrapeConcurrency, func(index int) {
		exposition, _ := nodes[index].client.GetMetrics(ctx)
		counts[index].sent, _ = sumSamples(string(exposition), sentBytesMetric)
		counts[index].received, _ = sumSamples(string(exposition), receivedBytesMetric)
	})
	return counts
}

// counters is a reading of the cumulative counters whose increase a SetReport shows.
type counters struct {
	time                              time.Time
	coordinatorLinks                  []linkBytes
	loopbackPayloadBytes              int64
	retryCount                        int64
	workerCPUTime, coordinatorCPUTime time.Duration
}

func (s *session) readCounters(ctx context.Context) counters {
	reading := counters{time: time.Now(), retryCount: s.cluster.retryCount.Load()}
	reading.coordinatorLinks = readLinkBytes(ctx, s.cluster.coordinators)
	if s.cluster.local != nil {
		reading.loopbackPayloadBytes = readLoopbackPayloadBytes()
		reading.workerCPUTime, reading.coordinatorCPUTime = sumCPUTimes(s.listLocalWorkers()), sumCPUTimes(s.cluster.local.ListCoordinators())
	}
	return reading
}

func (r *SetReport) setCounters(before, after counters) {
	r.RetryCount = after.retryCount - before.retryCount
	r.WorkerCPUSeconds = max(0, after.workerCPUTime-before.workerCPUTime).Seconds()
	r.CoordinatorCPUSeconds = max(0, after.coordinatorCPUTime-before.coordinatorCPUTime).Seconds()
	r.LoopbackPayloadBytes = after.loopbackPayloadBytes - before.loopbackPayloadBytes
	for index, link := range after.coordinatorLinks {
		increase := link.subtract(before.coordinatorLinks[index])
		bitsPerSecond := 8 * max(increase.sent, increase.received) / after.time.Sub(before.time).Seconds()
		r.CoordinatorBitsPerSecond = max(r.CoordinatorBitsPerSecond, bitsPerSecond)
	}
}
