package loader

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

const (
	// cutoffRefreshInterval bounds how long a follower misses a shorter retention. The cutoff is also refreshed before a record is rejected.
	cutoffRefreshInterval = time.Minute
	// The cutoff moves on between the parse and the commit, so quarantine anticipates it by a margin, which doubles after each refusal.
	minCutoffMargin = time.Second
	maxCutoffMargin = 5 * time.Minute
)

// cutoffTracker estimates the time before which a table refuses records. It is safe for concurrent use.
type cutoffTracker struct {
	loader *Loader
	mu     sync.Mutex
	// retainedSince is the table's cutoff at fetchedAt, or nil if it had none.
	retainedSince *time.Time
	fetchedAt     time.Time
}

// getCutoff returns Unix microseconds, as of at most maxAge ago. The catalog has the last word, so a failed refresh only delays a refusal.
func (t *cutoffTracker) getCutoff(ctx context.Context, maxAge time.Duration) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.fetchedAt) >= maxAge {
		t.retainedSince, t.fetchedAt = nil, time.Now()
		if table, err := t.loader.config.Cluster.GetTable(ctx, t.loader.config.Table); err == nil {
			t.retainedSince = table.RetainedSince
		}
	}
	if t.retainedSince == nil {
		return math.MinInt64
	}
	return t.retainedSince.Add(time.Since(t.fetchedAt) + time.Duration(t.loader.cutoffMargin.Load())).UnixMicro()
}

// widenCutoffMargin reports whether parsing a refused chunk again may quarantine its expired records.
func (l *Loader) widenCutoffMargin() bool {
	margin := max(minCutoffMargin, 2*time.Duration(l.cutoffMargin.Load()))
	if !l.config.Options.Quarantine || margin > maxCutoffMargin {
		return false
	}
	l.cutoffMargin.Store(int64(margin))
	return true
}

// maybeReportExpiredTime tells the catalog of the expired records among rejects, or of one that has caused parseErr. No worker sees those.
func (f *fileLoad) maybeReportExpiredTime(ctx context.Context, rejects []logformat.Reject, parseErr error) error {
	if expiredTime, isFound := logformat.FindExpiredTime(rejects, parseErr); isFound {
		report := client.ExpiredTimeReport{Time: &expiredTime, IsQuarantined: parseErr == nil, Load: f.stored.ID}
		return f.config.Cluster.ReportExpiredTime(ctx, f.config.Table, report)
	}
	return nil
}
