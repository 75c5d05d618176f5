package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardstat/shardstat/internal/server/worker"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// AddWorker adds the metrics of the worker's store.
func (r *Registry) AddWorker(node *worker.Worker) { r.registry.MustRegister(storeCollector{node}) }

// storeCollector asks for the statistics once per scrape, because they take a pass over all copies.
type storeCollector struct{ node *worker.Worker }

func (c storeCollector) Describe(output chan<- *prometheus.Desc) {
	for _, metric := range listStoreMetrics(store.Stats{}) {
		output <- metric.Desc()
	}
}

func (c storeCollector) Collect(output chan<- prometheus.Metric) {
	for _, metric := range listStoreMetrics(c.node.GetStoreStats()) {
		output <- metric
	}
}

func listStoreMetrics(stats store.Stats) []prometheus.Metric {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	return []prometheus.Metric{
		newMetric(gauge, "store_extents", "Copies of extents on this worker.", stats.ExtentCount),
		newMetric(gauge, "store_segments", "Segments on this worker.", stats.SegmentCount),
		newMetric(gauge, "store_segment_bytes", "Size of the segments, in memory or on disk.", stats.SegmentBytes),
		newMetric(gauge, "store_pending_compactions", "Copies that await indexing, a merge or their day file.", stats.PendingCompactionCount),
		newMetric(gauge, "store_day_files", "Copies of extents that have a complete day file.", stats.DayFileCount),
		newMetric(gauge, "store_day_file_bytes", "Size of the day files, with their dictionaries.", stats.DayFileBytes),
		newMetric(gauge, "store_slim_segments", "Segments whose key texts are in a day file.", stats.SlimSegmentCount),
		newMetric(gauge, "store_quarantined_bytes", "Size of the quarantined copies, which belong to another history.", stats.QuarantinedBytes),
		newMetric(gauge, "store_backlog_bytes", "Decoded size of the batches that are not indexed yet.", stats.BacklogBytes),
		newMetric(gauge, "store_heap_bytes", "Size of the segments that are not on the disk yet.", stats.HeapBytes),
		newMetric(counter, "store_log_written_bytes_total", "Batches written to logs.", stats.WrittenLogBytes),
		newMetric(counter, "store_segment_written_bytes_total", "Bytes written to segment files.", stats.WrittenSegmentBytes),
		newMetric(counter, "store_segment_fetched_bytes_total", "Bytes of segment files that the other copy merged.", stats.FetchedBytes),
		newMetric(counter, "store_scrubbed_bytes_total", "Bytes that the scrubber has verified.", stats.ScrubbedBytes),
		newMetric(counter, "store_damaged_copies_total", "Copies that were found to be damaged.", stats.DamageCount),
		newMetric(counter, "store_throttled_seconds_total", "Time for which appends have waited for indexing.", stats.ThrottledSeconds),
		newMetric(gauge, "page_cache_bytes", "Size of the cached pages.", stats.Cache.UsedBytes),
		newMetric(gauge, "page_cache_capacity_bytes", "What the memory budget leaves to the page cache now.", stats.Cache.CapacityBytes),
		newMetric(counter, "page_cache_misses_total", "Entries loaded into the page cache.", stats.Cache.LoadCount),
		newMetric(counter, "page_cache_loaded_bytes_total", "Size of the entries loaded into the page cache.", stats.Cache.LoadedBytes),
		newMetric(counter, "page_cache_evicted_bytes_total", "Size of the entries evicted from the page cache.", stats.Cache.EvictedBytes),
	}
}

func newMetric[Number int | int64 | float64](valueType prometheus.ValueType, name, help string, value Number) prometheus.Metric {
	return prometheus.MustNewConstMetric(prometheus.NewDesc("shardstat_"+name, help, nil, nil), valueType, float64(value))
}
