package catalog

import (
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/rpc"
)

// leaderLossTimeout is how long a heartbeat is unanswered before the worker's coordinators count as stopped. It exceeds an election.
const leaderLossTimeout = 5 * time.Second

const missingEntriesMessage = "the worker's coordinators have committed entries that the moved directories lack"

// leaderContact is what replies have shown of the worker's own coordinators. It tells their successors from a copy of them.
type leaderContact struct {
	mu sync.Mutex
	// leaderID is that of the last heartbeat's reply, and position the highest since the last registration.
	leaderID RequestID
	position logposition.Position
	// pendingSince is the start of the first heartbeat after the last reply, or zero.
	pendingSince time.Time
	// stored is the observation of the previous process, until this one has registered.
	stored *logposition.Observation
}

// SetStoredObservation passes the last result of GetObservation in the previous process. Call it before Register.
func (c *Client) SetStoredObservation(observation logposition.Observation) {
	contact := &c.tracker.contact
	contact.mu.Lock()
	defer contact.mu.Unlock()
	contact.stored = &observation
}

// GetObservation returns the highest position that the worker has seen since its last registration.
func (c *Client) GetObservation() logposition.Observation {
	contact := &c.tracker.contact
	position := panics.CallLocked(&contact.mu, func() logposition.Position { return contact.position })
	epoch, peers := c.leader.GetAddressEpoch()
	return CoordinatorList{Epoch: epoch, Peers: peers}.NewObservation(position)
}

// NewObservation returns position as an entry of the coordinators in l.
func (l CoordinatorList) NewObservation(position logposition.Position) logposition.Observation {
	observation := logposition.Observation{Position: position, AddressEpoch: l.Epoch}
	for _, peer := range l.Peers {
		observation.Addresses = append(observation.Addresses, peer.Address)
	}
	return observation
}

func (c *leaderContact) getStoredObservation() *logposition.Observation {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stored
}

// clearHistory follows a registration, whose leader may have been rolled back.
func (c *leaderContact) clearHistory() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.position, c.pendingSince, c.stored = logposition.Position{}, time.Time{}, nil
}

func (c *leaderContact) observeHeartbeat() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pendingSince.IsZero() {
		c.pendingSince = time.Now()
	}
}

func (c *leaderContact) observeReply(reply *HeartbeatReply) {
	c.observePosition(reply.Position)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaderID, c.pendingSince = reply.LeaderID, time.Time{}
}

func (c *leaderContact) observePosition(position logposition.Position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if position.Compare(c.position) > 0 {
		c.position = position
	}
}

// checkSuccessor fails unless the sender of announcement is the worker's leader, or continues the coordinators at peers:
// those have stopped, and the sender's members have left them with every entry that the worker has seen. A missing entry is errcode.SequenceGap.
func (c *leaderContact) checkSuccessor(announcement *CoordinatorAnnouncement, peers []rpc.Peer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case announcement.LeaderID == c.leaderID:
		return nil
	case !c.hasLostLeaderLocked():
		return errcode.New(errcode.Conflict, "the worker has another leader, among the coordinators %v", peers)
	case announcement.IsOutdated:
		return errcode.New(errcode.SequenceGap, missingEntriesMessage)
	}
	return c.checkDeparturesLocked(announcement, peers)
}

// checkProbe is the comparison of positions in checkSuccessor. It ignores leaderLossTimeout, which expires earlier on other workers.
func (c *leaderContact) checkProbe(announcement *CoordinatorAnnouncement, peers []rpc.Peer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stored != nil && c.stored.IsLostIn(announcement.List.NewObservation(logposition.Position{}), announcement.Departures) {
		return errcode.New(errcode.SequenceGap, missingEntriesMessage)
	}
	if announcement.LeaderID == c.leaderID || c.position == (logposition.Position{}) {
		return nil
	}
	return c.checkDeparturesLocked(announcement, peers)
}

func (c *leaderContact) checkDeparturesLocked(announcement *CoordinatorAnnouncement, peers []rpc.Peer) error {
	hasSeenEntries := func(departure logposition.Departure) bool {
		isKnown := slices.ContainsFunc(peers, func(peer rpc.Peer) bool { return peer.Address == departure.Address })
		return isKnown && departure.LogEnd.Compare(c.position) >= 0
	}
	if !slices.ContainsFunc(announcement.Departures, hasSeenEntries) {
		return errcode.New(errcode.SequenceGap, missingEntriesMessage)
	}
	return nil
}

// CheckLeaderContact fails with errcode.CatalogUnavailable while the worker's heartbeats have been unanswered for leaderLossTimeout.
func (c *Client) CheckLeaderContact() error {
	contact := &c.tracker.contact
	contact.mu.Lock()
	defer contact.mu.Unlock()
	if !contact.hasLostLeaderLocked() {
		return nil
	}
	return errcode.New(errcode.CatalogUnavailable, "no leader has answered this worker for %s", time.Since(contact.pendingSince).Round(time.Second))
}

func (c *leaderContact) hasLostLeaderLocked() bool {
	return !c.pendingSince.IsZero() && time.Since(c.pendingSince) >= leaderLossTimeout
}
