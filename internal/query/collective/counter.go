package collective

import (
	"slices"
	"sync"
)

// queryCounter numbers the queries of which a node is the root.
type queryCounter struct {
	nonce uint32
	mu    sync.Mutex
	next  uint64
	// running is ascending.
	running []uint64
}

func newQueryCounter(seed uint64) *queryCounter { return &queryCounter{nonce: uint32(seed ^ seed>>32)} }

func (c *queryCounter) start() queryID {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.next++
	c.running = append(c.running, c.next)
	return queryID{RootNonce: c.nonce, Number: c.next}
}

func (c *queryCounter) finish(query queryID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running = slices.DeleteFunc(c.running, func(number uint64) bool { return number == query.Number })
}

// describeRunning must be called during a query.
func (c *queryCounter) describeRunning() (oldestNumber uint64, count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.running[0], len(c.running)
}
