package history

import (
	"cmp"
	"iter"
	"net/http"
	"slices"
	"time"
)

// lifetime bounds the one interval in which new snapshots contain a batch. It
// begins in [mayBegin, hasBegun] and ends in [mayEnd, hasEnded]. A bound is
// never if no event sets it.
type lifetime struct {
	mayBegin, hasBegun, mayEnd, hasEnded time.Duration
}

func newLifetime(batch Batch, writes []Write) *lifetime {
	life := &lifetime{mayBegin: never, hasBegun: never, mayEnd: never, hasEnded: never}
	for _, write := range writes {
		life.mayBegin = min(life.mayBegin, write.Start)
		if write.IsSuccess() {
			life.hasBegun = min(life.hasBegun, write.End)
		}
	}
	if batch.canExpire() {
		life.mayEnd = batch.getEarliestExpiry()
	}
	return life
}

// listBatches yields each batch in runs, with its record count.
func listBatches(table Table, runs []BatchRun) iter.Seq2[Batch, int] {
	return func(yield func(Batch, int) bool) {
		for _, run := range runs {
			for number := run.First; number <= run.Last; number++ {
				if !yield(Batch{Table: table, Number: number}, run.RecordCount) {
					return
				}
			}
		}
	}
}

// collectContents learns what each snapshot holds, which must never change.
func (c *checker) collectContents() {
	for _, read := range c.history.Reads {
		if !read.IsSuccess() || read.Query.Kind != ListBatches {
			continue
		}
		key := tableSnapshot{read.Query.Table, read.Snapshot}
		if known, isKnown := c.contents[key]; isKnown {
			c.Counts["snapshot contents replayed"]++
			if !slices.Equal(known, read.Contents) {
				c.addViolation(RuleReplay, "snapshot %v changed: %v: from %v to %v", key, read.Outcome, known, read.Contents)
			}
			continue
		}
		c.contents[key] = read.Contents
		previous := BatchNumber(-1)
		for batch, recordCount := range listBatches(key.table, read.Contents) {
			if recordCount != batch.CountRecords() || batch.Number <= previous {
				c.addViolation(RuleExactlyOnce, "snapshot %s lists %v after batch %d with %d records, expected %d: %v",
					key.snapshot, batch, previous, recordCount, batch.CountRecords(), read.Outcome)
			}
			previous = batch.Number
		}
	}
}

// checkSnapshots checks that each new snapshot is the state at an instant within its query.
//
// Reads are visited in the order of their ends, and each tightens the
// lifetimes for those that start later. So a batch whose write timed out must
// stay once a reader has seen it, and an expired one must not return.
func (c *checker) checkSnapshots() {
	reads := slices.DeleteFunc(slices.Clone(c.history.Reads), func(read Read) bool { return read.IsReplay || !read.IsSuccess() })
	slices.SortFunc(reads, func(a, b Read) int { return cmp.Compare(a.End, b.End) })
	lifetimesByTable := map[Table]map[BatchNumber]*lifetime{}
	for batch, life := range c.lifetimes {
		if lifetimesByTable[batch.Table] == nil {
			lifetimesByTable[batch.Table] = map[BatchNumber]*lifetime{}
		}
		lifetimesByTable[batch.Table][batch.Number] = life
	}
	for _, read := range reads {
		if runs, isKnown := c.contents[tableSnapshot{read.Query.Table, read.Snapshot}]; isKnown {
			c.Counts["new snapshots checked"]++
			c.checkPresentBatches(read, runs)
			c.checkAbsentBatches(read, runs, lifetimesByTable[read.Query.Table])
		}
	}
}

func (c *checker) checkPresentBatches(read Read, runs []BatchRun) {
	for batch := range listBatches(read.Query.Table, runs) {
		switch life := c.lifetimes[batch]; {
		case life == nil || read.End < life.mayBegin:
			c.addViolation(RuleUnexpectedBatch, "snapshot %s has %v, which no valid write had sent: %v", read.Snapshot, batch, read.Outcome)
		case life.hasEnded < read.Start:
			c.addViolation(RuleUnexpectedBatch, "snapshot %s has %v, which was removed by %v: %v",
				read.Snapshot, batch, life.hasEnded, read.Outcome)
		default:
			life.hasBegun = min(life.hasBegun, read.End)
		}
	}
}

func (c *checker) checkAbsentBatches(read Read, runs []BatchRun, lifetimes map[BatchNumber]*lifetime) {
	for number, life := range lifetimes {
		if read.Start <= life.hasBegun || containsBatch(runs, number) {
			continue
		}
		if read.End < life.mayEnd {
			c.addViolation(RuleMissingBatch, "snapshot %s lacks %s/%d, which was acknowledged or read by %v: %v",
				read.Snapshot, read.Query.Table, number, life.hasBegun, read.Outcome)
		} else {
			life.hasEnded = min(life.hasEnded, read.End)
		}
	}
}

func containsBatch(runs []BatchRun, number BatchNumber) bool {
	index, _ := slices.BinarySearchFunc(runs, number, func(run BatchRun, number BatchNumber) int { return cmp.Compare(run.Last, number) })
	return index < len(runs) && runs[index].First <= number
}

// checkReadErrors allows retryable errors, and "expired" where retention explains it.
func (c *checker) checkReadErrors() {
	for _, read := range c.history.Reads {
		switch {
		case read.IsSuccess():
		case read.Status == http.StatusGone && c.canBeExpired(read):
			c.Counts["queries on expired snapshots"]++
		default:
			c.Counts["queries that failed: "+cmp.Or(read.Code, "no response")]++
			c.checkRetryable(read.Outcome, read.Query.FormatSQL()+" on snapshot "+cmp.Or(read.Snapshot, "new"))
		}
	}
}

func (c *checker) canBeExpired(read Read) bool {
	isPinned := slices.ContainsFunc(c.history.Pins, func(pin Pin) bool {
		return pin.Snapshot == read.Snapshot && pin.Start <= read.Start && read.End <= pin.End
	})
	return read.Query.Table == Expiring && read.IsReplay && !isPinned && read.Query.WindowStart < FutureTime
}
