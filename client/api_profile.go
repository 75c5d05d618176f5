package client

// QueryProfile says where the time of a query went. QueryStats.ElapsedMS includes DispatchMS, which includes QueueMS and DriverMS.
type QueryProfile struct {
	// DispatchMS is the time from the bound plan to the driver's answer, and QueueMS the wait for admission.
	DispatchMS float64 `json:"dispatch_ms"`
	QueueMS    float64 `json:"queue_ms"`
	// DriverMS is the time on the worker that ran the rounds.
	DriverMS float64 `json:"driver_ms"`
	// Rounds has one element for each of QueryStats.RoundDetails.
	Rounds []RoundProfile `json:"rounds"`
}

// RoundProfile describes the tasks of one round. A task is one worker's share, and has finished when its parent has its result.
type RoundProfile struct {
	// StartMS counts from the arrival of the query at the driver. Rounds can overlap.
	StartMS float64 `json:"start_ms"`
	Tasks   uint64  `json:"tasks"`
	// HalfMS, P90MS and LastMS are when half, 90% and all of the tasks had finished, from the start of the round.
	HalfMS float64 `json:"half_ms"`
	P90MS  float64 `json:"p90_ms"`
	LastMS float64 `json:"last_ms"`
	// Mean is the mean of the first 90% of the tasks.
	Mean TaskProfile `json:"mean"`
	Last TaskProfile `json:"last"`
	// LastNode ran the last task. LastIsRepeated states that a hedge or a retry sent it there.
	LastNode       string `json:"last_node"`
	LastIsRepeated bool   `json:"last_is_repeated"`
	// MergeMS is what the aggregators between the last task and the driver spent on merging.
	MergeMS float64 `json:"merge_ms"`
}

// TaskProfile divides the time from the start of a round until a task has finished. The first six fields add up to that time.
type TaskProfile struct {
	// RequestMS lasts until the worker has the request.
	RequestMS float64 `json:"request_ms"`
	// ComputeMS is the time with a core, and DiskMS that with a pending read from a file.
	ComputeMS float64 `json:"compute_ms"`
	DiskMS    float64 `json:"disk_ms"`
	// CoreWaitMS is the wait for a core, and OtherWaitMS that for memory, a lock or another request's scan.
	CoreWaitMS  float64 `json:"core_wait_ms"`
	OtherWaitMS float64 `json:"other_wait_ms"`
	// ReplyMS lasts until the parent has the result.
	ReplyMS float64 `json:"reply_ms"`
	// ProcessCPUMS is what the worker's whole process used during the task. If it is far below ComputeMS, the process was descheduled.
	ProcessCPUMS float64 `json:"process_cpu_ms"`
	// Records counts the task's records before any filter.
	Records   uint64 `json:"records"`
	DiskBytes uint64 `json:"disk_bytes"`
}
