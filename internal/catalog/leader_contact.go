package catalog

import (
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/rpc"
)

// leaderLossTimeout is how long a heartbeat is unanswered before the worker's coordinators count as stopped. It exceeds an election.
const leaderLossTimeout = 5 * time.Second

const missingEntriesMessage = "the worker's coordinators have committed entries that the moved directories lack"

// leaderContact is what replies have shown of the worker's own coordinators. It tells their successors from a copy of them.
type leaderContact struct {
	mu sync.Mutex
	// leaderID is that of the last heartbeat's reply, and observation has the highest position since the last registration.
	leaderID    RequestID
	observation logposition.Observation
	// pendingSince is the start of the first heartbeat after the last reply, or zero.
	pendingSince time.Time
	// stored is the observation of the previous process, until this one has registered.
	stored *logposition.Observation
}

// SetStoredObservation passes the last results of GetObservation and GetJoinDigest in the previous process. Call it before Register.
func (c *Client) SetStoredObservation(observation logposition.Observation, joinDigest uint64) {
	if observation.AddressDigest == logposition.ListenAddressDigest && joinDigest != c.joinDigest {
		observation.AddressDigest = joinDigest // Only the worker's --join shows that such a coordinator has moved.
	}
	contact := &c.tracker.contact
	contact.mu.Lock()
	defer contact.mu.Unlock()
	contact.stored = &observation
}

// GetJoinDigest returns a hash of the addresses with which the client has started.
func (c *Client) GetJoinDigest() uint64 { return c.joinDigest }

// GetObservation returns the highest position that the worker has seen since its last registration.
func (c *Client) GetObservation() logposition.Observation {
	contact := &c.tracker.contact
	contact.mu.Lock()
	defer contact.mu.Unlock()
	return contact.observation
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
	c.observation, c.pendingSince, c.stored = logposition.Observation{}, time.Time{}, nil
}

func (c *leaderContact) observeHeartbeat() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pendingSince.IsZero() {
		c.pendingSince = time.Now()
	}
}

func (c *leaderContact) observeReply(reply *HeartbeatReply) {
	c.recordObservation(reply.Observation)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaderID, c.pendingSince = reply.LeaderID, time.Time{}
}

// recordObservation also takes an equal position, because the addresses can change without a commit.
func (c *leaderContact) recordObservation(observation logposition.Observation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if observation.Position.Compare(c.observation.Position) >= 0 {
		c.observation = observation
	}
}

// checkSuccessor fails unless the sender of announcement is the worker's leader, or continues the coordinators at peers:
// those have stopped, and the sender has every entry that the workers have seen. A missing entry is errcode.SequenceGap.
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
	case announcement.VerifiedPosition != c.observation.Position:
		return errcode.New(errcode.Conflict, "the sender has not verified the worker's position")
	}
	return nil
}

// getRequiredPosition returns the entry that the process leaderID must have to succeed the worker's coordinators, or zero.
// It ignores leaderLossTimeout, which expires earlier on other workers.
func (c *leaderContact) getRequiredPosition(leaderID RequestID) logposition.Position {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.stored != nil:
		return c.stored.Position
	case leaderID == c.leaderID:
		return logposition.Position{}
	}
	return c.observation.Position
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
