package grouped

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/plan"
)

const (
	// The residual may reach 1/residualDivisor of the smallest leader's estimated total.
	// A larger one shortens the lists, but leaves more candidates, whose full keys cost ten times as much.
	residualDivisor = 2
	// Beyond the leaders, a group may have spareCandidates times as many candidates, or one time after stageHeavy.
	spareCandidates, minSpareCandidates = 16, 4
)

func (s *leaderSearch) getEntryBytes() float64 { return float64(s.HashBytes + 2) }

func (s *leaderSearch) boundGroups(ctx context.Context, groups []int) error {
	probes, method := make([]probe, len(groups)), "grouped threshold"
	var bodies wire.Writer
	for index, group := range groups {
		question, entryCount := s.newBoundProbe(group)
		start := len(bodies.Buffer)
		question.write(&bodies)
		probes[index] = probe{group: s.Groups[group].Key, body: bodies.Buffer[start:], mergedBytes: sectionBytes + entryCount*s.getEntryBytes()}
		probes[index].taskBytes = probes[index].mergedBytes + sectionBytes*float64(min(uint64(s.TaskCount), question.recordCount))
		if s.states[group].stage == stageHeavy {
			method = "grouped heavy hitters"
		}
	}
	sections, err := runProbes(ctx, s.cluster, s.MaxRoundBytes, method, s.newRequest(kindBound), probes)
	for index := 0; index < len(sections) && err == nil; index++ {
		reader := wire.NewReader(sections[index])
		s.applyOutcome(groups[index], readBoundOutcome(reader))
		err = reader.Finish()
	}
	return err
}

// newBoundProbe also estimates the number of entries that the tasks will list.
func (s *leaderSearch) newBoundProbe(group int) (_ boundProbe, entryCount float64) {
	state, k, recordCount := &s.states[group], uint64(s.Ranking.K), s.Groups[group].Count
	question := boundProbe{recordCount: recordCount, minTotal: state.minTotal}
	if state.stage == stageHeavy {
		question.maxCandidateCount = 2*k + minSpareCandidates
		return question, float64(min(recordCount, uint64(s.TaskCount*countHeavyEntries(s.Ranking.K))))
	}
	if question.maxCandidateCount = spareCandidates * (k + minSpareCandidates); k == 0 {
		question.maxCandidateCount = 2 * plan.MaxResultRows
	}
	// Twice the record count leaves room for every key, however a part's share is rounded.
	question.maxEntryCount, entryCount = min(2*recordCount, uint64(s.MaxGroupBytes/s.getEntryBytes())), float64(recordCount)
	if state.stage == stageThreshold {
		question.maxResidual = state.minTotal / residualDivisor
		// The keys above a task's residual have that many records each, and on skewed data few records in all.
		const partsPerTask, weightedShare = 4, 0.1
		if taskResidual := float64(question.maxResidual / partsPerTask / uint64(s.TaskCount)); s.IsWeighted {
			entryCount *= weightedShare
		} else {
			entryCount /= (1 + taskResidual) * (1 + taskResidual)
		}
	}
	return question, min(entryCount, float64(question.maxEntryCount))
}

func (s *leaderSearch) applyOutcome(group int, outcome boundOutcome) {
	state := &s.states[group]
	state.boundOutcome = outcome
	switch {
	case outcome.isConclusive:
		state.stage = stageCandidates
	case state.stage == stageHeavy:
		state.stage = stageThreshold
	case state.stage == stageThreshold && outcome.residual > 0 && float64(s.Groups[group].Count)*s.getEntryBytes() <= s.MaxGroupBytes:
		state.stage = stageAllHashes
	default:
		s.sendWhole(group)
	}
}
