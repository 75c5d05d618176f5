package topk

import (
	"context"
	"math"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/panics"
)

// For a small flat selection, the first round only shows that a direct sweep is next, and it ends with the slowest of all tasks.
// One task predicts that much sooner. So a search probes one task, and may start the sweep beside the first round. The planner does
// not know of that: it uses the result if it arrives at the same round. See journal/flat-rounds.md.

// Prober is a Cluster that can ask one task without the cost of a round.
type Prober interface {
	// ProbeTask returns the report of one task, and that task's records before the filter. recordCount is 0 if no task was asked.
	ProbeTask(ctx context.Context, request Request) (report []byte, recordCount uint64, err error)
}

// FlatSource is a Source that recognizes a small flat selection at little cost.
type FlatSource interface {
	// IsSelectionFlat reports whether few records match and hardly any key of theirs is frequent. If so, the summary has their number.
	// Like the summary, it only guides the plan.
	IsSelectionFlat() bool
}

// maybeDecline returns a report without entries, unless the task is to answer the request in full. The residual of that report is 0
// for the probe of a flat selection, and otherwise bounds nothing.
func (o *Operator) maybeDecline(source Source) (report []byte, isDeclined bool) {
	if !o.IsProbe && o.MaxRecordCount == 0 || o.Scale.IsSet() {
		return nil, false
	}
	flat, canBeFlat := source.(FlatSource)
	isFlat := canBeFlat && flat.IsSelectionFlat()
	head := header{residual: math.MaxUint64, summary: source.GetSummary()}
	if !o.IsProbe && head.summary.RecordCount <= o.MaxRecordCount {
		return nil, false
	}
	if o.IsProbe && isFlat {
		head.residual = 0
	}
	return head.encodeReport(encodeBuckets(nil)), true
}

// speculativeSweep is the round of sweepDirectly, which runs ahead of the planner.
type speculativeSweep struct {
	cancel  context.CancelFunc
	running panics.ErrorGroup
	// The other fields are valid once running has ended. isComplete states that every task has reported all of its keys.
	isComplete bool
	head       header
	buckets    []bucket
}

// maybeStartSweep returns nil if no probe could lead to a sweep.
func (s *search) maybeStartSweep(ctx context.Context) *speculativeSweep {
	prober, canProbe := s.cluster.(Prober)
	if !canProbe || s.IsWeighted || !s.isLarge() || s.TaskCount < s.limits.minProbedTaskCount {
		return nil
	}
	sweep, predicted := &speculativeSweep{running: panics.NewErrorGroup()}, s.newSubsearch()
	ctx, sweep.cancel = context.WithCancel(ctx)
	sweep.running.Go(func() error { return predicted.probeAndSweep(ctx, prober, sweep) })
	return sweep
}

// probeAndSweep fills sweep if one task predicts that the planner will need it.
func (s *search) probeAndSweep(ctx context.Context, prober Prober, sweep *speculativeSweep) error {
	report, recordCount, err := prober.ProbeTask(ctx, Request{BucketBits: keyhash.Bits, IsProbe: true})
	if err != nil || recordCount == 0 {
		return err
	}
	probe, _, err := openReports([][]byte{report})
	if err != nil || probe.residual > 0 {
		return err
	}
	s.summary.RecordCount = uint64(float64(probe.summary.RecordCount) * float64(s.RecordCount) / float64(recordCount))
	request, volume, sliceCount := s.planDirectSweep()
	// The first round may list all keys of a smaller selection.
	if s.summary.RecordCount <= 2*uint64(s.limits.candidateLimit) || !s.hasFewRecords() || !s.canSweepDirectly() || sliceCount > 1 {
		return nil
	}
	// The route and the memory of the round are planned for the predicted size, so a task that far exceeds its share declines.
	const maxExcessFactor = 4
	request.MaxRecordCount = uint64(maxExcessFactor * float64(s.summary.RecordCount) / s.Parallelism)
	sweep.head, sweep.buckets, err = s.requestBuckets(ctx, directSweepMethod, request, volume)
	sweep.isComplete = err == nil && sweep.head.residual == 0
	return err
}

// waitForResult reports whether the result is valid. After an error it is not, and the planner's own round then meets any lasting cause.
func (w *speculativeSweep) waitForResult() bool {
	return w != nil && w.running.Wait() == nil && w.isComplete
}

func (w *speculativeSweep) stop() {
	if w != nil {
		w.cancel()
		w.waitForResult()
	}
}
