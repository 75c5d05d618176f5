package store

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Each query has new bounds, so it reads a few pages of each segment for the first time, one after the other. A section that queries
// use in one segment of the newest day is therefore read as a whole in all of them, in the background. See journal/preloading.md.

const (
	// A pass follows preloadQueryInterval queries, so a single query after a start finds the cache cold. Passes are minPreloadInterval apart.
	preloadQueryInterval, minPreloadInterval = 8, time.Second
	// preloadedPeriod is a day with prefetchTimeMargin. Times are in microseconds.
	preloadedPeriod = int64(24*time.Hour/time.Microsecond) + prefetchTimeMargin
	// A preloaded section has at most maxPreloadedSectionBytes, and 1/preloadedSectionDivisor of the cache.
	maxPreloadedSectionBytes, preloadedSectionDivisor = 16 << 20, 64
	// The smallest sections, up to maxResidentPercent of the cache, stay cached even if they are rarely used.
	// The following ones, up to maxPreloadedPercent, take free room, and compete with all other entries.
	maxResidentPercent, maxPreloadedPercent = 6, 80
	// A section may displace other entries after minReloadMissCount misses, and one miss per reloadBytesPerMiss of its size.
	minReloadMissCount, reloadBytesPerMiss = 2, 256 << 10
	// A pass pauses after each preloadBurstBytes, for as long as it took to read them. That leaves half of the disk's time to the queries.
	preloadBurstBytes = 4 << 20
)

// preloadTrigger decides when runPreloader makes a pass.
type preloadTrigger struct {
	lastAccessID, queryCount atomic.Uint32
	// lastRequestTime is in nanoseconds since 1970.
	lastRequestTime atomic.Int64
	requests        chan struct{}
}

// maybeRequestPreload is called for each lease. It never blocks. The consecutive leases of one query count once.
func (s *Store) maybeRequestPreload(access *pagecache.Access) {
	trigger := &s.preloadTrigger
	if access.IsBypassing() || trigger.lastAccessID.Swap(access.GetID()) == access.GetID() || trigger.queryCount.Add(1)%preloadQueryInterval != 0 {
		return
	}
	if now := time.Now(); now.Sub(time.Unix(0, trigger.lastRequestTime.Load())).Abs() >= minPreloadInterval {
		trigger.lastRequestTime.Store(now.UnixNano())
		maybeEnqueue(trigger.requests, struct{}{}, &s.counters.pendingPreloadCount)
	}
}

func (s *Store) runPreloader(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.preloadTrigger.requests:
			s.preloadSections(ctx, pagecache.NewAccess())
		}
	}
}

// preloadCandidate does not retain its part.
type preloadCandidate struct {
	segment.PreloadableSection
	part *part
}

// preloadSections loads the smallest sections first, since they have the most misses per byte.
func (s *Store) preloadSections(ctx context.Context, access *pagecache.Access) {
	defer s.counters.pendingPreloadCount.Add(-1)
	pace, totalBytes := s.newPreloadPacer(ctx), int64(0)
	for _, candidate := range s.listPreloadCandidates(access) {
		stats, byteCount := s.cache.GetStats(), int64(candidate.CountBytes())
		totalBytes += byteCount
		isTooLarge := byteCount > min(maxPreloadedSectionBytes, stats.CapacityBytes/preloadedSectionDivisor)
		if isTooLarge || 100*totalBytes > maxPreloadedPercent*stats.CapacityBytes || ctx.Err() != nil {
			return
		}
		isResident, hasRoom := 100*totalBytes <= maxResidentPercent*stats.CapacityBytes, stats.UsedBytes+2*byteCount <= stats.CapacityBytes
		if isResident || candidate.isWorthLoading(hasRoom) {
			// The part reports any damage, and a query that needs the page gets the same error.
			_ = candidate.preload(access, pace)
		}
	}
}

// isWorthLoading lets a section take free room only once, since an unused one would be evicted again.
func (c preloadCandidate) isWorthLoading(hasRoom bool) bool {
	usage := c.GetUsage()
	isUnread := !usage.WasPreloaded && usage.MissCount < c.CountPages()
	return hasRoom && isUnread || usage.MissCount >= max(minReloadMissCount, c.CountBytes()/reloadBytesPerMiss)
}

// preload does nothing if a merge or a delete has removed the part.
func (c preloadCandidate) preload(access *pagecache.Access, pace func(readBytes int) error) error {
	if c.part.isDamaged.Load() || !c.part.maybeRetain() {
		return nil
	}
	defer c.part.release()
	return c.Preload(access, pace)
}

// newPreloadPacer returns a function that waits for an idle core after each read. The reads themselves hold no core.
func (s *Store) newPreloadPacer(ctx context.Context) func(readBytes int) error {
	job, burstBytes, burstStart := s.config.Resources.Cores.NewBackgroundJob(), 0, time.Now()
	return func(readBytes int) error {
		if burstBytes += readBytes; burstBytes >= preloadBurstBytes {
			if err := clock.Sleep(ctx, time.Since(burstStart)); err != nil {
				return err
			}
			burstBytes, burstStart = 0, time.Now()
		}
		return job.Run(ctx, func(context.Context) error { return nil })
	}
}

// listPreloadCandidates returns the sections of the families that queries have read in the newest day, by ascending size.
func (s *Store) listPreloadCandidates(access *pagecache.Access) (candidates []preloadCandidate) {
	usedFamilies := map[pagefile.Tag]bool{}
	for _, p := range s.listNewestDayParts() {
		for _, section := range p.listPreloadableSections(access) {
			if usage := section.GetUsage(); usage.MissCount > 0 || usage.WasPreloaded {
				usedFamilies[section.Family] = true
			}
			candidates = append(candidates, preloadCandidate{section, p})
		}
	}
	candidates = slices.DeleteFunc(candidates, func(c preloadCandidate) bool { return !usedFamilies[c.Family] })
	slices.SortStableFunc(candidates, func(a, b preloadCandidate) int { return cmp.Compare(a.CountBytes(), b.CountBytes()) })
	return candidates
}

// listNewestDayParts returns the segment files that end in the day before the newest record, or before now if that is earlier.
func (s *Store) listNewestDayParts() []*part {
	parts := s.listNewestParts(func(period segment.KeyPeriod) bool { return period != segment.KeyPeriod{} })
	if len(parts) == 0 {
		return nil
	}
	endTime := min(parts[0].keyPeriod.MaxTime, time.Now().UnixMicro())
	startTime := max(endTime, math.MinInt64+preloadedPeriod) - preloadedPeriod
	return slices.DeleteFunc(parts, func(p *part) bool { return p.keyPeriod.MaxTime < startTime })
}

// listPreloadableSections returns nil if the part is removed or unreadable.
func (p *part) listPreloadableSections(access *pagecache.Access) []segment.PreloadableSection {
	if !p.maybeRetain() {
		return nil
	}
	defer p.release()
	slice, err := p.getSlice(access, p.Span)
	if err != nil {
		return nil // The part has reported any damage.
	}
	return slice.Segment.ListPreloadableSections()
}
