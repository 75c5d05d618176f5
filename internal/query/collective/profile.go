package collective

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/stopwatch"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Phase is a part of the time from the start of a round until a task's parent has its result.
// No clocks are compared: a call's time outside its callee counts half for the request, and half for the reply.
type Phase int

// The phases.
const (
	// PhaseRequest lasts until the worker has the request. It includes the delay of a hedge or a retry.
	PhaseRequest Phase = iota
	// PhaseCompute and the next two are the stopwatch.Totals of the query on the worker.
	PhaseCompute
	PhaseDisk
	PhaseCoreWait
	// PhaseOtherWait is the rest of the time on the worker: it waits for memory, a lock, or another request's scan.
	PhaseOtherWait
	// PhaseReply lasts until the parent has the result.
	PhaseReply
	phaseCount
)

// TaskGroup has sums over tasks that finished one after another.
type TaskGroup struct {
	_         struct{} `cbor:",toarray"`
	TaskCount uint64
	// FinishTime is that of the group's last task.
	FinishTime time.Duration
	Phases     [phaseCount]time.Duration
	// ProcessCPUTime is what the workers' processes used during the tasks, for any purpose.
	ProcessCPUTime         time.Duration
	RecordCount, DiskBytes uint64
}

func (g *TaskGroup) add(other *TaskGroup) {
	g.TaskCount += other.TaskCount
	g.FinishTime = max(g.FinishTime, other.FinishTime)
	for phase, duration := range other.Phases {
		g.Phases[phase] += duration
	}
	g.ProcessCPUTime += other.ProcessCPUTime
	g.RecordCount += other.RecordCount
	g.DiskBytes += other.DiskBytes
}

// delay adds duration to one phase of each task.
func (g *TaskGroup) delay(phase Phase, duration time.Duration) {
	g.FinishTime += duration
	g.Phases[phase] += time.Duration(g.TaskCount) * duration
}

// LastTask is the task that finished last.
type LastTask struct {
	_      struct{} `cbor:",toarray"`
	Task   TaskGroup
	Worker snapshot.WorkerID
	// IsRepeated states that the task, or a call above it, was a hedge or a retry.
	IsRepeated bool
	// MergeTime is what the parents below the root spent between their last child's reply and their own, on the path of this task.
	MergeTime time.Duration
}

// maxProfileGroups bounds the size of a profile in a reply. A row of a cluster of 4,096 workers still has one group per task.
const maxProfileGroups = 64

// Profile describes the tasks whose results a node has used. Its times count from the arrival of the node's request, or from the start of the round.
type Profile struct {
	groups []TaskGroup
	last   LastTask
	// elapsed is the time until the node replied.
	elapsed time.Duration
}

// ProfileSummary is the Profile of a round.
type ProfileSummary struct {
	_         struct{} `cbor:",toarray"`
	TaskCount uint64
	// HalfTime is when half of the tasks had finished.
	HalfTime time.Duration
	// Most has the first 90% of the tasks.
	Most TaskGroup
	Last LastTask
}

// Summarize accepts a nil Profile.
func (p *Profile) Summarize() (summary ProfileSummary) {
	if p == nil {
		return summary
	}
	summary.TaskCount, summary.Last = p.sortGroups(), p.last
	for index := 0; 10*summary.Most.TaskCount < 9*summary.TaskCount; index++ {
		if 2*summary.Most.TaskCount < summary.TaskCount {
			summary.HalfTime = p.groups[index].FinishTime
		}
		summary.Most.add(&p.groups[index])
	}
	return summary
}

func (p *Profile) sortGroups() (taskCount uint64) {
	slices.SortFunc(p.groups, func(a, b TaskGroup) int { return cmp.Compare(a.FinishTime, b.FinishTime) })
	for _, group := range p.groups {
		taskCount += group.TaskCount
	}
	return taskCount
}

// rebase converts the times of a callee's profile to those of its caller, which made the call at sendTime and had the reply callTime later.
func (p *Profile) rebase(next *call, sendTime, callTime time.Duration) {
	transitTime := max(0, callTime-p.elapsed) / 2
	groups := []*TaskGroup{&p.last.Task}
	for index := range p.groups {
		groups = append(groups, &p.groups[index])
	}
	for _, group := range groups {
		if group.delay(PhaseRequest, sendTime+transitTime); next.request.role == roleLeaf {
			group.delay(PhaseReply, transitTime)
		}
	}
	if next.request.role == roleLeaf {
		p.last.Worker = next.worker
	}
}

// mergeProfiles adds the tasks of other to p, and returns it. Either may be nil.
func mergeProfiles(p, other *Profile, isRepeated bool) *Profile {
	if other == nil {
		return p
	}
	if p == nil {
		p = new(Profile)
	}
	if len(p.groups) == 0 || other.last.Task.FinishTime > p.last.Task.FinishTime {
		p.last = other.last
		p.last.IsRepeated = p.last.IsRepeated || isRepeated
	}
	p.groups = append(p.groups, other.groups...)
	return p
}

// compact merges neighboring groups until at most maxProfileGroups are left.
func (p *Profile) compact() {
	if len(p.groups) <= maxProfileGroups {
		return
	}
	minTaskCount := (p.sortGroups() + maxProfileGroups - 1) / maxProfileGroups
	merged := p.groups[:1]
	for _, group := range p.groups[1:] {
		if open := &merged[len(merged)-1]; open.TaskCount < minTaskCount {
			open.add(&group)
		} else {
			merged = append(merged, group)
		}
	}
	p.groups = merged
}

// taskMeter measures one leaf request.
type taskMeter struct {
	stopwatch      *stopwatch.Stopwatch
	initialTotals  stopwatch.Totals
	initialCPUTime time.Duration
}

func startTaskMeter(watch *stopwatch.Stopwatch) *taskMeter {
	return &taskMeter{watch, watch.GetTotals(), stopwatch.ReadCPUTime(0)}
}

// newProfile returns the profile of the task whose request arrived at startTime.
func (m *taskMeter) newProfile(startTime time.Time, result *reply) *Profile {
	totals := m.stopwatch.GetTotals()
	task := TaskGroup{
		TaskCount: 1, FinishTime: time.Since(startTime), ProcessCPUTime: stopwatch.ReadCPUTime(0) - m.initialCPUTime,
		RecordCount: result.coverage.recordCount, DiskBytes: result.stats.DiskBytes,
	}
	task.Phases[PhaseOtherWait] = task.FinishTime
	for activity, phase := range [...]Phase{stopwatch.Reading: PhaseDisk, stopwatch.Computing: PhaseCompute, stopwatch.Queuing: PhaseCoreWait} {
		task.Phases[phase] = totals[activity] - m.initialTotals[activity]
		task.Phases[PhaseOtherWait] -= task.Phases[phase]
	}
	return &Profile{groups: []TaskGroup{task}, last: LastTask{Task: task}, elapsed: task.FinishTime}
}

// finishAsParent prepares the profile for the reply to a request that arrived at startTime. Until then, elapsed is the end of the gather.
func (p *Profile) finishAsParent(startTime time.Time) {
	gatherTime := p.elapsed
	p.compact()
	p.elapsed = time.Since(startTime)
	p.last.MergeTime += p.elapsed - gatherTime
}

func (p *Profile) write(writer *wire.Writer) {
	writer.PutUint(uint64(p.elapsed))
	writer.PutCount(len(p.groups))
	for index := range p.groups {
		p.groups[index].write(writer)
	}
	p.last.Task.write(writer)
	writer.PutUint(uint64(p.last.Worker))
	writer.PutBool(p.last.IsRepeated)
	writer.PutUint(uint64(p.last.MergeTime))
}

func readProfile(reader *wire.Reader) *Profile {
	p := &Profile{elapsed: readDuration(reader), groups: make([]TaskGroup, reader.ReadCount())}
	for index := range p.groups {
		p.groups[index] = readTaskGroup(reader)
	}
	p.last = LastTask{
		Task: readTaskGroup(reader), Worker: snapshot.WorkerID(reader.ReadUint()), IsRepeated: reader.ReadBool(), MergeTime: readDuration(reader),
	}
	return p
}

func (g *TaskGroup) write(writer *wire.Writer) {
	for _, number := range []uint64{g.TaskCount, uint64(g.FinishTime), uint64(g.ProcessCPUTime), g.RecordCount, g.DiskBytes} {
		writer.PutUint(number)
	}
	for _, duration := range g.Phases {
		writer.PutUint(uint64(duration))
	}
}

func readTaskGroup(reader *wire.Reader) TaskGroup {
	group := TaskGroup{
		TaskCount: reader.ReadUint(), FinishTime: readDuration(reader), ProcessCPUTime: readDuration(reader),
		RecordCount: reader.ReadUint(), DiskBytes: reader.ReadUint(),
	}
	for phase := range group.Phases {
		group.Phases[phase] = readDuration(reader)
	}
	return group
}

func readDuration(reader *wire.Reader) time.Duration { return time.Duration(reader.ReadUint()) }
