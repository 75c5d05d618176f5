package bench

import (
	"sync"
	"time"
)

const progressInterval = 5 * time.Second

// progressCounter counts completed steps, and logs the count once per progressInterval.
type progressCounter struct {
	log func(completedCount int)

	mutex          sync.Mutex
	completedCount int
	lastLog        time.Time
}

func (s *session) newProgressCounter(unit string, totalCount int) *progressCounter {
	return &progressCounter{lastLog: time.Now(), log: func(completedCount int) { s.logProgress("%d of %d %s", completedCount, totalCount, unit) }}
}

func (p *progressCounter) increment() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.completedCount++; time.Since(p.lastLog) > progressInterval {
		p.lastLog = time.Now()
		p.log(p.completedCount)
	}
}
