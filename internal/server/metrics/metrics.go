// Package metrics exports a node's counters to Prometheus. Values are read at
// each scrape, so a node that nobody scrapes does no work for them.
package metrics

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/shardstat/shardstat/internal/base/defects"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/rpc/link"
	"github.com/shardstat/shardstat/internal/rpc/tcp"
)

// Registry holds the metrics of one node.
type Registry struct {
	registry *prometheus.Registry
	// factory adds the prefix "shardstat_".
	factory   promauto.Factory
	responses *prometheus.CounterVec
}

// NewRegistry returns the metrics that every node has.
func NewRegistry(nodeLink *link.Link, transport *tcp.Transport) *Registry {
	r := &Registry{registry: prometheus.NewRegistry()}
	r.factory = promauto.With(prometheus.WrapRegistererWithPrefix("shardstat_", r.registry))
	r.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	r.responses = r.factory.NewCounterVec(prometheus.CounterOpts{Name: "http_responses_total", Help: "Responses of the HTTP API."}, []string{"route", "status"})
	defectOptions := prometheus.CounterOpts{Name: "defects_total", Help: "Recovered panics, and fallbacks that only a bug can cause."}
	r.factory.NewCounterFunc(defectOptions, func() float64 { return float64(defects.GetCount()) })
	for class, name := range []string{link.Interactive: "interactive", link.Bulk: "bulk", link.Client: "client"} {
		r.addByteCounters("link", "TCP payload bytes of all connections",
			prometheus.Labels{"class": name}, nodeLink.GetCounters(link.Class(class)))
	}
	for purpose := range tcp.PurposeCount {
		r.addByteCounters("rpc", "Bytes of calls between nodes, framing included",
			prometheus.Labels{"purpose": purpose.String()}, transport.GetCounters(purpose))
	}
	return r
}

func (r *Registry) addByteCounters(prefix, help string, labels prometheus.Labels, counters *link.Counters) {
	for direction, load := range map[string]func() uint64{"sent": counters.Sent.Load, "received": counters.Received.Load} {
		options := prometheus.CounterOpts{
			Name:        prefix + "_" + direction + "_bytes_total",
			Help:        help + ", " + direction + ".",
			ConstLabels: labels,
		}
		r.factory.NewCounterFunc(options, func() float64 { return float64(load()) })
	}
}

func (r *Registry) addGauge(name, help string, getValue func() int) {
	r.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
}

// NewHandler returns the handler of /metrics. It does not compress, because a compressor's state would outweigh an idle worker's heap.
func (r *Registry) NewHandler() http.Handler {
	return promhttp.HandlerFor(r.registry, promhttp.HandlerOpts{DisableCompression: true})
}

// CountResponse records one response of the HTTP API.
func (r *Registry) CountResponse(route string, statusCode int) {
	r.responses.WithLabelValues(route, strconv.Itoa(statusCode)).Inc()
}

// AddCertificateExpiry adds the metric of a node that uses TLS.
func (r *Registry) AddCertificateExpiry(expiry time.Time) {
	r.addGauge("certificate_expiry_timestamp_seconds", "Unix time at which the node's certificate or its authority expires.",
		func() int { return int(expiry.Unix()) })
}

// AddMemory adds the metrics of the node's budget.
func (r *Registry) AddMemory(budget *memory.Budget) {
	r.addGauge("memory_budget_bytes", "The node's --memory.", func() int { return int(budget.GetTotalBytes()) })
	for class := range memory.ClassCount {
		options := prometheus.GaugeOpts{
			Name: "memory_reserved_bytes", Help: "Memory that work in progress has reserved.", ConstLabels: prometheus.Labels{"class": class.String()},
		}
		r.factory.NewGaugeFunc(options, func() float64 { return float64(budget.GetReservedBytes(class)) })
	}
}
