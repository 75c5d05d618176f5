package collective

import (
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/wire"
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

// describeRunning must be called during query.
func (c *queryCounter) describeRunning(query queryID) (finished finishedQueries, runningCount int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	finished.below = c.running[0]
	for bit := range min(query.Number-finished.below, recentQueryCount) {
		if _, isRunning := slices.BinarySearch(c.running, query.Number-1-bit); !isRunning {
			finished.recent |= 1 << bit
		}
	}
	return finished, len(c.running)
}

// recentQueryCount bits take four bytes of a request.
const recentQueryCount = 28

// finishedQueries lists some of a root's queries that have ended, as of one of its running queries.
type finishedQueries struct {
	// below is the number of the oldest running query.
	below uint64
	// Bit i of recent is the query that started i+1 before the running one. One long query would otherwise keep the sessions of all later ones.
	recent uint32
}

func (f finishedQueries) contains(number, runningNumber uint64) bool {
	return number < f.below || number < runningNumber && f.recent>>min(runningNumber-1-number, recentQueryCount)&1 != 0
}

func (f finishedQueries) write(writer *wire.Writer, runningNumber uint64) {
	if writer.PutUint(runningNumber - f.below); runningNumber > f.below {
		writer.PutUint(uint64(f.recent))
	}
}

func readFinishedQueries(reader *wire.Reader, runningNumber uint64) finishedQueries {
	f := finishedQueries{below: runningNumber - reader.ReadUint()}
	if runningNumber > f.below {
		f.recent = uint32(reader.ReadUint())
	}
	return f
}
