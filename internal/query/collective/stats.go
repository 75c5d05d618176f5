package collective

import (
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// Stats describes the work below one node.
type Stats struct {
	_ struct{} `cbor:",toarray"`
	// Bytes counts each byte sent between the nodes once.
	Bytes uint64
	// HasLostReports states that Bytes lacks the calls of a parent whose reply did not arrive. CollectTraffic finds them.
	HasLostReports bool
	// CancelingWorkers have canceled calls, whose answers Bytes may lack.
	CancelingWorkers []snapshot.WorkerID
	// MaxNodeBytes is the most that one node has sent plus received for the whole query.
	MaxNodeBytes uint64
	// DiskBytes is what the nodes have read from their disks.
	DiskBytes  uint64
	HedgeCount uint64
	// DuplicateCount counts the tasks that were also sent to another copy, for its idle time.
	DuplicateCount uint64
	// lateWorkers lists the leaves that were late enough for a duplicate, and OvertakenWorkers those whose duplicate finished first.
	lateWorkers, OvertakenWorkers []snapshot.WorkerID
	// Suspects lists the workers that failed, or that a hedge overtook.
	Suspects []snapshot.WorkerID
	// FailedWorkers lists the workers whose call returned an error.
	FailedWorkers []snapshot.WorkerID
	// SilentWorkers lists the workers that did not answer pings when their tasks were given up.
	SilentWorkers []snapshot.WorkerID
	// HasTimedOut states that some child was still running at its deadline.
	HasTimedOut bool
	// hasBlockedLink states that a parent of an exchange has replaced a worker that it had never reached.
	hasBlockedLink bool
	// SlowestWorker is the leaf whose answer took longest.
	SlowestWorker   snapshot.WorkerID
	SlowestDuration time.Duration
	// ServiceTime is the longest that one leaf has computed.
	ServiceTime time.Duration
	// WaitTime is set by the root. It is the time until half of its children had replied, less ServiceTime and the distance between zones.
	// So it grows when the cluster is busy, and not for a few late workers.
	WaitTime time.Duration
	// Profile is nil unless Health.IsProfiled is set. It belongs to one round, so Add ignores it.
	Profile *Profile `cbor:"-"`
}

// Add includes other, which describes different calls.
func (s *Stats) Add(other Stats) {
	s.Bytes += other.Bytes
	s.HasLostReports = s.HasLostReports || other.HasLostReports
	s.CancelingWorkers = computeUnion(s.CancelingWorkers, other.CancelingWorkers)
	s.MaxNodeBytes = max(s.MaxNodeBytes, other.MaxNodeBytes)
	s.DiskBytes += other.DiskBytes
	s.HedgeCount += other.HedgeCount
	s.DuplicateCount += other.DuplicateCount
	s.lateWorkers = computeUnion(s.lateWorkers, other.lateWorkers)
	s.OvertakenWorkers = computeUnion(s.OvertakenWorkers, other.OvertakenWorkers)
	s.Suspects = computeUnion(s.Suspects, other.Suspects)
	s.FailedWorkers = computeUnion(s.FailedWorkers, other.FailedWorkers)
	s.SilentWorkers = computeUnion(s.SilentWorkers, other.SilentWorkers)
	s.HasTimedOut = s.HasTimedOut || other.HasTimedOut
	s.hasBlockedLink = s.hasBlockedLink || other.hasBlockedLink
	s.ServiceTime, s.WaitTime = max(s.ServiceTime, other.ServiceTime), s.WaitTime+other.WaitTime
	if other.SlowestDuration > s.SlowestDuration {
		s.SlowestWorker, s.SlowestDuration = other.SlowestWorker, other.SlowestDuration
	}
}

// computeUnion returns the sorted union of two sets, without modifying either.
func computeUnion(a, b []snapshot.WorkerID) []snapshot.WorkerID {
	if len(b) == 0 {
		return a
	}
	union := slices.Concat(a, b)
	slices.Sort(union)
	return slices.Compact(union)
}
