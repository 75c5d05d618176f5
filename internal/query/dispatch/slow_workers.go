package dispatch

import "github.com/shardstat/shardstat/internal/model/snapshot"

// ReportLateWorker counts a call outside a query that another worker has overtaken, like a query's report of a suspect.
func (d *Dispatcher) ReportLateWorker(worker snapshot.WorkerID) {
	d.suspects.add([]snapshot.WorkerID{worker}, 0)
}

// ListSlowWorkers returns the workers that are avoided after repeated reports, in ascending order.
func (d *Dispatcher) ListSlowWorkers() []snapshot.WorkerID { return d.suspects.listSlow() }
