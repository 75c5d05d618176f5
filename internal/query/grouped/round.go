package grouped

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/nullsums"
)

// Cluster runs the rounds of a search.
type Cluster interface {
	// RunRound divides round into requests, and returns either the finalized result of
	// each, or reports for a single request that together cover each of the round's tasks exactly once.
	RunRound(ctx context.Context, round *Round) ([][]byte, error)
}

// Sizes describes the data and the cluster. It affects the rounds of a search, never its answer.
type Sizes struct {
	// TaskCount is at least 1.
	TaskCount int
	// PilotShare is the share of the records that a pilot round reads, or 0 if there are too few tasks for one.
	PilotShare float64
	// Parallelism limits the goroutines with which the driver finalizes reports.
	Parallelism int
	// KeyBytes estimates the size of a value or a ranked key.
	KeyBytes float64
	// MaxGroupBytes limits the sections of one subrequest, which meet on one verifier, and MaxRoundBytes those of all subrequests.
	MaxGroupBytes, MaxRoundBytes float64
	// MaxStepBytes limits the Step of a request. It is 0 if a task's work follows the groups of a round.
	MaxStepBytes float64
}

// Round is a list of subrequests, with its description for the user.
type Round struct {
	Method string
	// TaskBytes estimates the size of all tasks' reports together, and MergedBytes that of their merge.
	TaskBytes, MergedBytes float64
	// SubrequestBytes is the size of the requests.
	SubrequestBytes int

	shared      Request
	subrequests []subrequest
	step        Step
}

// CountSubrequests returns the number of subrequests.
func (r *Round) CountSubrequests() int { return len(r.subrequests) }

// IsPilot reports whether the round is for the tasks of the pilot sample only.
func (r *Round) IsPilot() bool { return r.shared.IsPilot }

// GetTasks returns the tasks of a round that is no pilot.
func (r *Round) GetTasks() nullsums.TaskRange { return r.shared.Tasks }

// Divide returns up to count requests with about equal volumes. Each has consecutive
// subrequests, because groups with adjacent keys are adjacent in a segment too.
func (r *Round) Divide(count int) (requests []Request) {
	start, dividedBytes := 0, 0.0
	for index := range r.subrequests {
		dividedBytes += r.subrequests[index].taskBytes
		isFull := len(requests) < count-1 && dividedBytes >= r.TaskBytes*float64(len(requests)+1)/float64(count)
		if end := index + 1; isFull || end == len(r.subrequests) {
			request := r.shared
			request.FirstIndex, request.Subrequests = start, encodeSubrequests(r.subrequests[start:end])
			request.IsUndivided = end-start == len(r.subrequests)
			if request.IsUndivided {
				request.Step = r.step
			}
			requests, start = append(requests, request), end
		}
	}
	return requests
}

// runSubrequests returns the finalized section for each subrequest. It takes more than one round only if they exceed the nodes' memory.
func runSubrequests(ctx context.Context, cluster Cluster, sizes Sizes, method string, shared Request, subrequests []subrequest) (sections [][]byte, _ error) {
	const maxFailureCount, divisor = 3, 4
	// The cluster covers the results of a round only until the next one.
	earlierResults := memory.NewAllowance(ctx)
	defer earlierResults.Release()
	planRounds := func(maxBytes float64) []*Round {
		rounds := divideStep(method, shared, subrequests[len(sections):], maxBytes)
		if shared.IsForLeaders() && sizes.MaxStepBytes > 0 {
			linkRounds(rounds, sizes.MaxStepBytes)
		}
		return rounds
	}
	for rounds, failureCount := planRounds(sizes.MaxRoundBytes), 0; len(rounds) > 0; {
		round := rounds[0]
		results, err := round.run(ctx, cluster, sizes.Parallelism)
		if errcode.Get(err) == errcode.TooLarge && len(round.subrequests) > 1 && failureCount < maxFailureCount {
			rounds, failureCount = planRounds(round.TaskBytes/divisor), failureCount+1
			continue
		}
		if err != nil {
			return nil, err
		}
		sections, rounds = append(sections, results...), rounds[1:]
		if len(rounds) == 0 {
			break
		}
		if err := earlierResults.Add(int64(countReportBytes(results))); err != nil {
			return nil, err
		}
	}
	return sections, nil
}

func (r *Round) run(ctx context.Context, cluster Cluster, parallelism int) ([][]byte, error) {
	whole := r.Divide(1)[0]
	r.SubrequestBytes += len(whole.Subrequests)
	reports, err := cluster.RunRound(ctx, r)
	if err != nil {
		return nil, err
	}
	finalized, err := (&Operator{Request: whole, Context: ctx, Parallelism: parallelism}).finalizeReports(reports)
	if err != nil {
		return nil, err
	}
	// Every group has a record, so exactly one verifier has a section for each subrequest, unless the round leaves out tasks.
	// A search for percentiles checks that itself, because a guess from a histogram may lie below all values, which no task reports.
	// A task without a candidate for a NULL sum reports no section.
	sections, reader, sectionCount := make([][]byte, len(r.subrequests)), newReportReader(finalized), 0
	for ; reader.section != nil && uint(reader.index) < uint(len(sections)) && sections[reader.index] == nil; reader.advance() {
		sections[reader.index], sectionCount = reader.section, sectionCount+1
	}
	hasAllTasks := !r.IsPilot() && r.GetTasks() == nullsums.TaskRange{}
	if reader.section != nil || sectionCount < len(sections) && hasAllTasks && !r.shared.IsForNumberPercentiles() && !r.shared.IsForNullSums() {
		return nil, fmt.Errorf("round %q has results for %d of %d subrequests: %w", r.Method, sectionCount, len(sections), wire.ErrMalformed)
	}
	return sections, nil
}
