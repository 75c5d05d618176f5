package collective

import (
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// A round waits for a second copy about as often as for the first, but one worker's second copy sees only a sample of the queries: its
// duplicates and warm-ups. So each of those counts in the page cache for all queries since the last one. See journal/working-set.md.

// maxStandbyWeight keeps one rare warm-up from protecting its pages for long. With 1, the first copy reads 30% less, and the second 55% more.
const maxStandbyWeight = 8

// standbySampler belongs to a node.
type standbySampler struct {
	// queryCount is the number of queries that have run a regular task since the last one that has run a standby task.
	queryCount atomic.Int64
}

// sessionAccesses stand for one query in the page cache, and count its reads from the disk.
type sessionAccesses struct {
	regular, standby         *pagecache.Access
	regularOnce, standbyOnce sync.Once
}

// selectAccess returns the access of a task that is about to run.
func (s *standbySampler) selectAccess(accesses *sessionAccesses, isStandby bool) *pagecache.Access {
	if !isStandby {
		accesses.regularOnce.Do(func() { s.queryCount.Add(1) })
		return accesses.regular
	}
	accesses.standbyOnce.Do(func() { accesses.standby.ReuseWeight = int32(min(s.queryCount.Swap(0), maxStandbyWeight)) })
	return accesses.standby
}

func (a *sessionAccesses) takeDiskBytes() int64 {
	return a.regular.TakeDiskBytes() + a.standby.TakeDiskBytes()
}
