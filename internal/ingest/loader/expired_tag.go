package loader

import (
	"context"
	"math"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// expiredTagPrefix begins the tag with the newest time, in Unix microseconds, of a record that the load has quarantined as expired.
// A load that grows has several cutoffs, so its record count does not show whether the current cutoff accepts one of its rejects.
const expiredTagPrefix = "expired-"

// parseExpiredTime returns the time of the tag with expiredTagPrefix, or math.MinInt64 if tags has none.
func parseExpiredTime(tags []string) int64 {
	for _, tag := range tags {
		if encoded, hasPrefix := strings.CutPrefix(tag, expiredTagPrefix); hasPrefix {
			if expiredTime, err := strconv.ParseInt(encoded, 10, 64); err == nil {
				return expiredTime
			}
		}
	}
	return math.MinInt64
}

// getExpiredTime returns the time for the tag of the next commit, or math.MinInt64 if it needs none.
func (f *fileLoad) getExpiredTime() int64 {
	return max(parseExpiredTime(f.stored.Tags), parseExpiredTime(f.table.expiredTags))
}

func formatExpiredTags(expiredTime int64) []string {
	if expiredTime == math.MinInt64 {
		return nil
	}
	return []string{expiredTagPrefix + strconv.FormatInt(expiredTime, 10)}
}

// recordExpiredTime makes the tag of the next commit cover rejects.
func (f *fileLoad) recordExpiredTime(rejects []logformat.Reject) {
	if f.object != nil { // Only --replace of an unchanged file reads the tag.
		return
	}
	expiredTime := f.getExpiredTime()
	for _, reject := range rejects {
		if reject.IsExpired {
			expiredTime = max(expiredTime, reject.Time)
		}
	}
	f.table.expiredTags = formatExpiredTags(expiredTime)
}

// isExpiredTimeRetained reports whether the table now accepts the time in the load's tag with expiredTagPrefix.
func (f *fileLoad) isExpiredTimeRetained(ctx context.Context) (bool, error) {
	expiredTime := parseExpiredTime(f.stored.Tags)
	if expiredTime == math.MinInt64 {
		return false, nil
	}
	table, err := f.getDestination(ctx, f.file, nil)
	if err != nil {
		return false, err
	}
	return table.options.GetTimeCutoff == nil || expiredTime >= table.options.GetTimeCutoff(), nil
}
