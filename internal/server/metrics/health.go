package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardstat/shardstat/internal/catalog"
)

var (
	diskFreeGauge = prometheus.NewDesc("shardstat_worker_disk_free_bytes",
		"Free space on a worker's disk at its last heartbeat.", []string{"worker"}, nil)
	diskTotalGauge = prometheus.NewDesc("shardstat_worker_disk_total_bytes",
		"Size of a worker's disk.", []string{"worker"}, nil)
	versionGauge = prometheus.NewDesc("shardstat_workers_by_version",
		"Running workers by the release of their executable.", []string{"version"}, nil)
	unavailableGauge = prometheus.NewDesc("shardstat_records_unavailable",
		"Records in extents without a complete copy on a live worker.", []string{"table"}, nil)
)

func emitWorkerHealth(workers []catalog.WorkerStatus, metrics chan<- prometheus.Metric) {
	versionCounts := map[string]float64{}
	for _, worker := range workers {
		if worker.Disk.TotalBytes > 0 {
			emitLabeledGauge(metrics, diskFreeGauge, float64(worker.Disk.FreeBytes), worker.Peer.Name)
			emitLabeledGauge(metrics, diskTotalGauge, float64(worker.Disk.TotalBytes), worker.Peer.Name)
		}
		if worker.Version != "" {
			versionCounts[worker.Version]++
		}
	}
	for version, count := range versionCounts {
		emitLabeledGauge(metrics, versionGauge, count, version)
	}
}

func emitUnavailableRecords(ranges []catalog.UnavailableRange, metrics chan<- prometheus.Metric) {
	recordCounts := map[string]uint64{}
	for _, unavailable := range ranges {
		recordCounts[unavailable.Table] += unavailable.RecordCount
	}
	for table, recordCount := range recordCounts {
		emitLabeledGauge(metrics, unavailableGauge, float64(recordCount), table)
	}
}

// emitLabeledGauge omits a gauge whose label is not UTF-8, which the exposition format cannot carry.
func emitLabeledGauge(metrics chan<- prometheus.Metric, gauge *prometheus.Desc, value float64, labels ...string) {
	if metric, err := prometheus.NewConstMetric(gauge, prometheus.GaugeValue, value, labels...); err == nil {
		metrics <- metric
	}
}
