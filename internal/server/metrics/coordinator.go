package metrics

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/server/coordinator"
)

// statusTimeout limits how long a scrape waits for the catalog.
const statusTimeout = 2 * time.Second

// NewQueryObserver adds the metrics of queries, and returns the function that updates them.
func (r *Registry) NewQueryObserver() func(*coordinator.Result, error) {
	outcomes := r.factory.NewCounterVec(prometheus.CounterOpts{Name: "queries_total", Help: `Queries by error code, or "ok".`}, []string{"outcome"})
	durations := r.factory.NewHistogram(prometheus.HistogramOpts{
		Name: "query_duration_seconds", Help: "Duration of successful queries.", Buckets: prometheus.ExponentialBuckets(0.002, 2, 15),
	})
	networkBytes := r.factory.NewCounter(prometheus.CounterOpts{
		Name: "query_network_bytes_total",
		Help: "Sum of network_bytes over successful queries.",
	})
	return func(result *coordinator.Result, err error) {
		outcomes.WithLabelValues(string(cmp.Or(errcode.Get(err), "ok"))).Inc()
		if err == nil {
			durations.Observe(result.Elapsed.Seconds())
			networkBytes.Add(float64(result.Stats.NetworkBytes))
		}
	}
}

// AddCatalog adds the metrics of the coordinator's catalog member. Only the leader reports those of the whole cluster.
func (r *Registry) AddCatalog(catalog *service.Service) {
	r.registry.MustRegister(uncheckedCollector(func(metrics chan<- prometheus.Metric) {
		emit := func(name, help string, value float64) {
			metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("shardstat_"+name, help, nil, nil), prometheus.GaugeValue, value)
		}
		member := catalog.GetConsensusStatus()
		emit("catalog_has_leader", "1 if this coordinator knows a leader.", toGauge(member.Leader.Name != ""))
		emit("catalog_is_leader", "1 if this coordinator is the leader.", toGauge(member.Role == consensus.Leader))
		emit("catalog_applied_index", "Index of the last log entry that this coordinator applied.", float64(member.AppliedIndex))
		emit("catalog_size_bytes", "Size of this coordinator's catalog state on disk.", float64(catalog.GetStateBytes()))
		emit("clock_skew_seconds", "This coordinator's wall clock minus the catalog time.", catalog.GetClockSkew().Seconds())
		if member.Role == consensus.Leader {
			emitClusterStatus(catalog, emit, metrics)
		}
	}))
}

func emitClusterStatus(catalog *service.Service, emit func(name, help string, value float64), metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	status, err := catalog.GetStatus(ctx)
	if err != nil {
		return // The gauges are absent, as on a follower.
	}
	var downCount, fullCount float64
	for _, worker := range status.Workers {
		downCount += toGauge(worker.IsDown)
		fullCount += toGauge(worker.IsDiskFull)
	}
	emit("catalog_time_confirmed", "1 if a majority of the clocks agrees. Nothing expires otherwise.", toGauge(status.IsTimeConfirmed))
	emit("workers", "Registered workers.", float64(len(status.Workers)))
	emit("workers_down", "Workers that miss their heartbeats.", downCount)
	emit("workers_disk_full", "Workers whose disk is full.", fullCount)
	emit("extents", "Extents of all tables.", float64(status.ExtentCount))
	emit("extents_under_replicated", "Extents with fewer verified copies on live workers than their tables ask for.", float64(status.UnderReplicatedCount))
	emit("extents_unverified", "Under-replicated extents that only await the verification after a worker's start.", float64(status.UnverifiedCount))
	emit("extents_unavailable", "Extents without a copy on a live worker.", float64(status.UnavailableCount))
	emit("extents_same_zone", "Extents whose copies share a zone, in a cluster with several zones.", float64(status.SameZoneCount))
	emit("extents_no_space", "Extents whose next copy waits, because repairs and moves stop at 80% of a disk.", float64(status.NoSpaceCount))
	emit("extents_moving", "Extents that a rebalance has yet to move.", float64(status.MovingCount))
	emit("repairs", "Copies that are queued or being fetched.", float64(status.RepairCount))
	emitSources(status, metrics)
	emitWorkerHealth(status.Workers, metrics)
	emitUnavailableRecords(status.Unavailable, metrics)
}

// uncheckedCollector is a prometheus.Collector whose set of metrics varies between scrapes.
type uncheckedCollector func(chan<- prometheus.Metric)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc) {}

func (collect uncheckedCollector) Collect(metrics chan<- prometheus.Metric) { collect(metrics) }

func toGauge(flag bool) float64 {
	if flag {
		return 1
	}
	return 0
}
