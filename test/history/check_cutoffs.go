package history

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

const (
	// Ticks is a table with RecordsPerTick records in each of TickCount seconds from PastTime. It has the
	// retention of Expiring and few extents, so its cutoff moves through the middle of them. It is not in Tables.
	Ticks Table = "ticks"
	// RecordsPerTick is the number of records of Ticks in one second.
	RecordsPerTick = 3
	// TickCount limits the length of a run.
	TickCount = 4 * 3600
	// ExpiryDelay is the time from the start of a history until the cutoff reaches PastTime.
	ExpiryDelay = 4 * time.Second
	// clockTolerance is the documented distance within which clocks agree, and so how far the catalog time may be ahead.
	clockTolerance = 2 * time.Second
)

// CutoffRead is one query for the oldest record of Ticks. All times are Unix times in seconds.
type CutoffRead struct {
	Outcome
	SQL      string
	Snapshot string
	IsReplay bool
	// NamesExpiredPeriod is set if SQL names a period of which a part is before the cutoff of Snapshot.
	NamesExpiredPeriod bool
	Reply              CutoffReply
}

// CutoffReply holds now(), retained_since or else PastTime, min(ts) and count(*).
type CutoffReply struct {
	Now, RetainedSince, MinTime, RecordCount int64
}

// GetRetentionSeconds returns the retention of Expiring and Ticks.
func (h *History) GetRetentionSeconds() int64 { return h.StartTime.Add(ExpiryDelay).Unix() - PastTime }

// getEarliestExpiry returns the time before which a batch of ExpiredStream must be accepted and kept, whatever the nodes' clocks say.
func (b Batch) getEarliestExpiry() time.Duration {
	return time.Duration(b.Number.getIndex())*time.Second + ExpiryDelay - clockTolerance
}

func (c *checker) checkCutoffs() {
	reads := slices.SortedFunc(slices.Values(c.history.CutoffReads), func(a, b CutoffRead) int { return cmp.Compare(a.Start, b.Start) })
	replies := map[string]CutoffReply{}
	var previous CutoffRead // One client sends these reads, so they do not overlap.
	for _, read := range reads {
		switch {
		case read.NamesExpiredPeriod && read.Status == http.StatusGone:
			c.Counts["queries across the cutoff refused"]++
		case !read.IsSuccess():
			c.checkRetryable(read.Outcome, read.SQL)
		case read.NamesExpiredPeriod:
			c.addViolation(RuleCutoff, "%s on snapshot %s was answered, expected status 410: %v", read.SQL, read.Snapshot, read.Outcome)
		case read.IsReplay:
			if read.Reply != replies[read.Snapshot] {
				c.addViolation(RuleReplay, "snapshot %s changed from %+v to %+v: %v", read.Snapshot, replies[read.Snapshot], read.Reply, read.Outcome)
			}
		default:
			c.checkCutoff(read, previous.Reply)
			replies[read.Snapshot], previous = read.Reply, read
		}
	}
}

func (c *checker) checkCutoff(read CutoffRead, previous CutoffReply) {
	c.Counts["cutoffs checked"]++
	reply := read.Reply
	if reply.MinTime != reply.RetainedSince || reply.RecordCount != (PastTime+TickCount-reply.RetainedSince)*RecordsPerTick {
		c.addViolation(RuleCutoff, "%+v does not cover exactly the records from retained_since: %v", reply, read.Outcome)
	}
	// The cutoff stands still while no majority of the clocks agrees.
	if cutoff := max(PastTime, reply.Now-c.history.GetRetentionSeconds()); reply.RetainedSince > cutoff {
		c.addViolation(RuleCutoff, "%+v has expired records from %d on: %v", reply, cutoff, read.Outcome)
	} else if reply.RetainedSince < cutoff {
		c.Counts["cutoffs that stood still"]++
	}
	if latest := c.history.StartTime.Add(read.End + clockTolerance).Unix(); reply.Now > latest {
		c.addViolation(RuleCutoff, "%+v has a now() after %d: %v", reply, latest, read.Outcome)
	}
	if reply.Now < previous.Now || reply.RetainedSince < previous.RetainedSince {
		c.addViolation(RuleCutoff, "%+v is earlier than the preceding %+v: %v", reply, previous, read.Outcome)
	}
}
