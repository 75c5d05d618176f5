package metrics

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardstat/shardstat/internal/catalog"
)

func newSourceGauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("shardstat_source_"+name, help, []string{"table", "source"}, nil)
}

var (
	sourceAgeGauge        = newSourceGauge("age_seconds", "Age of a source's newest record, or of its last commit if the records have no time.")
	heartbeatAgeGauge     = newSourceGauge("heartbeat_age_seconds", "Greatest age of the last heartbeat of a follower of a source.")
	sourceRejectsGauge    = newSourceGauge("rejects", "Quarantined records of a source's loads.")
	sourceGapsGauge       = newSourceGauge("gaps", "Gaps of a source that have not been accepted.")
	sourceIncompleteGauge = newSourceGauge("incomplete_loads", "Loads of a source that are unfinished or have failed.")
	lagMessagesGauge      = newSourceGauge("lag_messages", "Offsets of a Kafka topic that were not stored at the consumers' last reports.")
	lagSecondsGauge       = newSourceGauge("lag_seconds", "Time since every partition of a Kafka topic was caught up, or +Inf if one never was.")
	stoppedGauge          = newSourceGauge("stopped_partitions", "Partitions of a Kafka topic that a bad message has stopped.")
)

func emitSources(status *catalog.Status, metrics chan<- prometheus.Metric) {
	for _, source := range status.SummarizeSources() {
		emit := func(gauge *prometheus.Desc, value float64) {
			emitLabeledGauge(metrics, gauge, value, source.Table, source.Source)
		}
		if newest := cmp.Or(source.Freshness.NewestTime, source.Freshness.CommitTime); newest != 0 {
			emit(sourceAgeGauge, status.Time.Sub(time.UnixMicro(newest)).Seconds())
		}
		if source.HeartbeatTime != 0 {
			emit(heartbeatAgeGauge, status.Time.Sub(time.UnixMicro(source.HeartbeatTime)).Seconds())
		}
		emit(sourceRejectsGauge, float64(source.RejectCount))
		emit(sourceGapsGauge, float64(source.GapCount))
		emit(sourceIncompleteGauge, float64(source.IncompleteCount))
		if source.PartitionCount > 0 {
			emit(lagMessagesGauge, float64(source.Lag))
			emit(lagSecondsGauge, source.GetLagSeconds(status.Time))
			emit(stoppedGauge, float64(source.StoppedCount))
		}
	}
}
