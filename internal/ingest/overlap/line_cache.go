package overlap

import (
	"context"

	"github.com/shardstat/shardstat/client"
)

// LineCache has the line hashes of the loads whose files the passes of one load have read again. It empties itself
// for the first pass of another load. The zero value is empty. It is not safe for concurrent use.
type LineCache struct {
	comparedLoadID string
	entryByLoadID  map[string]*lineCacheEntry
}

type lineCacheEntry struct {
	// digest is that of the stored prefix from which lines were computed.
	digest string
	lines  spool
}

// Clear releases the memory and the temporary files.
func (l *LineCache) Clear() {
	for _, entry := range l.entryByLoadID {
		entry.lines.close()
	}
	*l = LineCache{}
}

// getLines returns nil if the file of load is unreadable. The result is valid until the next call.
func (l *LineCache) getLines(ctx context.Context, c *comparison, load client.Load) (*spool, error) {
	if l.entryByLoadID == nil || l.comparedLoadID != c.Load.ID {
		l.Clear()
		l.comparedLoadID, l.entryByLoadID = c.Load.ID, map[string]*lineCacheEntry{}
	}
	if entry := l.entryByLoadID[load.ID]; entry != nil {
		if entry.digest == load.Digest && entry.lines.err == nil {
			return &entry.lines, nil
		}
		entry.lines.close()
		delete(l.entryByLoadID, load.ID)
	}
	scan, err := c.reread(ctx, load)
	if scan == nil || err != nil {
		return nil, err
	}
	entry := &lineCacheEntry{digest: load.Digest}
	// The file is parsed with this command's options, which may reject the lines that the load's own accepted.
	if spoolLines(ctx, scan, &entry.lines) != nil || entry.lines.hashCount < load.Records {
		entry.lines.close()
		return nil, ctx.Err()
	}
	l.entryByLoadID[load.ID] = entry
	return &entry.lines, nil
}
