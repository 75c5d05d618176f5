package grouped

import (
	"context"
	"math"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/wire"
)

const (
	// The residual may reach 1/residualDivisor of the smallest leader's estimated total.
	// A larger one shortens the lists, but leaves more candidates, whose full keys cost ten times as much.
	residualDivisor = 2
	// Short hashes are for the groups of which many tasks list nearly every key, and whose listed keys rarely share one.
	minShortHashTasks, maxShortHashTaskRecords, maxShortHashRecords = 8, 1024, 1 << (ShortHashBits - 1)
)

// allowsShortHashes excludes tuples, since the first bits of their hashes depend only on the last key.
func (s *leaderSearch) allowsShortHashes(group int) bool {
	return s.HashBytes == keyhash.Bits/8 && s.TaskCount >= minShortHashTasks &&
		s.Groups[group].Count <= uint64(min(maxShortHashTaskRecords*s.TaskCount, maxShortHashRecords))
}

func (s *leaderSearch) getFormat(group int) hashFormat {
	return newHashFormat(s.HashBytes, s.states[group].hasShortHashes)
}

func (s *leaderSearch) estimateEntryBytes(group int) float64 {
	if s.IsWeighted {
		const sumBytes = 3
		return float64(s.getFormat(group).entryBytes + sumBytes)
	}
	return float64(s.getFormat(group).entryBytes)
}

func (s *leaderSearch) boundGroups(ctx context.Context, groups []int) error {
	subrequests, method := make([]subrequest, len(groups)), "grouped threshold"
	var bodies wire.Writer
	for index, group := range groups {
		question, taskEntries, mergedEntries := s.newBoundSubrequest(group)
		start := len(bodies.Buffer)
		question.write(&bodies)
		subrequests[index] = subrequest{
			group: s.Groups[group].Key, body: bodies.Buffer[start:],
			taskBytes:   taskEntries*s.estimateEntryBytes(group) + sectionBytes*float64(min(uint64(s.TaskCount), question.recordCount)),
			mergedBytes: mergedEntries*s.estimateEntryBytes(group) + sectionBytes,
		}
		if s.states[group].stage == stageHeavy {
			method = "grouped heavy hitters"
		}
	}
	sections, err := runSubrequests(ctx, s.cluster, s.Sizes, method, s.newRequest(kindBound), subrequests)
	for index := 0; index < len(sections) && err == nil; index++ {
		reader := wire.NewReader(sections[index])
		s.applyOutcome(groups[index], readBoundOutcome(reader))
		err = reader.Finish()
	}
	return err
}

// newBoundSubrequest also estimates the number of entries that all tasks will list, and that a merge of many will keep.
func (s *leaderSearch) newBoundSubrequest(group int) (_ boundSubrequest, entryCount, mergedCount float64) {
	state, k, recordCount := &s.states[group], uint64(s.Ranking.K), s.Groups[group].Count
	question, prunedCount := boundSubrequest{recordCount: recordCount, minTotal: state.minTotal, hasShortHashes: state.hasShortHashes}, float64(2*exploratoryDivisor*(k+1))
	question.isMinTotalVerified = state.isMinTotalVerified
	if state.stage == stageHeavy {
		question.isExploratory = true
		// With about this many records of a skewed group, a task's k-th total is large enough for a residual of 1.
		const prunedRecordsPerLeader = 32
		if entryCount = float64(recordCount); recordCount > uint64(s.TaskCount)*prunedRecordsPerLeader*(k+1) {
			entryCount = prunedCount * float64(s.TaskCount)
		}
		return question, entryCount, min(entryCount, prunedCount)
	}
	// Twice the record count leaves room for every key, however a part's share is rounded.
	question.maxEntryCount, entryCount = min(2*recordCount, uint64(s.MaxGroupBytes/s.estimateEntryBytes(group))), float64(recordCount)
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
	entryCount = min(entryCount, float64(question.maxEntryCount))
	// A row of the grid has this share of the residual, which drops the many keys that it sees once or twice.
	if rowResidual := float64(question.maxResidual) / math.Sqrt(float64(s.TaskCount)); k > 0 && !s.IsWeighted && rowResidual >= 2 {
		return question, entryCount, min(entryCount, 2*prunedCount)
	}
	return question, entryCount, entryCount
}

func (s *leaderSearch) applyOutcome(group int, outcome boundOutcome) {
	state := &s.states[group]
	state.boundOutcome = outcome
	switch {
	case outcome.isConclusive:
		state.stage = stageCandidates
	case state.stage == stageHeavy:
		state.stage = stageThreshold
	case state.stage == stageThreshold && outcome.residual > 0 && float64(s.Groups[group].Count)*s.estimateEntryBytes(group) <= s.MaxGroupBytes:
		state.stage, state.hasShortHashes = stageAllHashes, false
	default:
		s.sendWhole(group)
	}
}
