package dispatch

import (
	"time"

	"github.com/shardstat/shardstat/internal/query/driver"
)

// Every query uses every worker, so a few large ones saturate the cluster, and more only compete for its caches and memory. But it takes
// dozens of small ones, which spend most of their time on the network. So the number of interactive slots follows how long the
// rounds wait. See journal/admission.md.
const (
	trivialSlots, heavySlots                 = 16, 8
	minInteractiveSlots, maxInteractiveSlots = 3, 24
	// maxRoundWait is the time that a round may take beyond its computation and the distance between zones, while slots are added.
	maxRoundWait = 25 * time.Millisecond
	// slotsPerLateQuery slots are removed for each query that waits longer, so at most a third of the queries do.
	slotsPerLateQuery = 2
)

// getUserShare returns how many of slotCount slots one user may hold. A slot cannot be taken back, so a quarter stays free for other users.
func getUserShare(slotCount int) int { return slotCount - slotCount/4 }

// getSlotCountsLocked returns how many queries of class may run in all, and how many of them one user may have.
func (a *admission) getSlotCountsLocked(class costClass) (slotCount, userSlotCount int) {
	switch class {
	case trivialCost:
		return trivialSlots, getUserShare(trivialSlots)
	case interactiveCost: // No slot stays free for other users, since each is vacated within heavyAge.
		return a.interactiveSlots, a.interactiveSlots
	default:
		return heavySlots, getUserShare(heavySlots)
	}
}

// clusterLoad is what one query has measured of the workers.
type clusterLoad int

const (
	unknownLoad clusterLoad = iota
	lowLoad
	highLoad
)

// measureLoad accepts a nil reply.
func measureLoad(reply *driver.Reply) clusterLoad {
	switch {
	case reply == nil || reply.RoundCount == 0:
		return unknownLoad
	case reply.Total.WaitTime > time.Duration(reply.RoundCount)*maxRoundWait:
		return highLoad
	}
	return lowLoad
}

// adjustSlotsLocked applies the measurement of an interactive query that still holds its slot.
func (a *admission) adjustSlotsLocked(load clusterLoad) {
	switch {
	case load == highLoad:
		a.interactiveSlots = max(a.interactiveSlots-slotsPerLateQuery, minInteractiveSlots)
	case load == lowLoad && a.total.runningCounts[interactiveCost] >= a.interactiveSlots && len(a.waiting) > 0:
		a.interactiveSlots = min(a.interactiveSlots+1, maxInteractiveSlots)
	}
}
