package history

import (
	"net/http"
	"slices"
	"time"
)

// refusalStatuses is the only status, apart from retryable ones, of each write that must store nothing.
var refusalStatuses = map[WriteKind]int{
	ConflictingWrite: http.StatusConflict,
	MalformedWrite:   http.StatusBadRequest,
	GapWrite:         http.StatusConflict,
}

// checkWrites checks each response, and starts the lifetime of each valid batch.
func (c *checker) checkWrites() {
	attempts, retractions := map[Batch][]Write{}, map[Batch][]Retraction{}
	for _, retraction := range c.history.Retractions {
		retractions[retraction.Batch] = append(retractions[retraction.Batch], retraction)
	}
	for _, write := range c.history.Writes {
		if status, mustFail := refusalStatuses[write.Kind]; mustFail {
			c.Counts["writes that must be refused"]++
			if write.Status != status && !write.IsRetryable() {
				c.addViolation(RuleRefusal, "%s write of %v, expected status %d: %v", write.Kind, write.Batch, status, write.Outcome)
			}
			continue
		}
		if write.Status == http.StatusGone && write.Batch.canExpire() && write.End >= write.Batch.getEarliestExpiry() {
			c.Counts["writes refused as expired"]++
			continue
		}
		attempts[write.Batch] = append(attempts[write.Batch], write)
		if write.Kind != FileWrite && write.Kind != ShippedWrite && !c.checkWriteOfRetractedBatch(write, retractions[write.Batch]) && !write.IsSuccess() {
			c.Counts["writes that failed"]++
			c.checkRetryable(write.Outcome, "write of "+write.Batch.String())
		}
	}
	owners := map[string]Batch{}
	for batch, writes := range attempts {
		c.lifetimes[batch] = newLifetime(batch, writes)
		if writes[0].Kind == ShippedWrite {
			c.checkShippedWrites(batch, writes)
			continue
		}
		id := c.checkAcknowledgements(batch, writes)
		if id == "" {
			continue
		}
		c.Counts["batches acknowledged"]++
		if owner, isTaken := owners[id]; isTaken {
			c.addViolation(RuleAcknowledgement, "%v and %v both have batch ID %s", owner, batch, id)
		}
		owners[id] = batch
	}
}

// checkWriteOfRetractedBatch requires that no write is acknowledged after a retraction of its batch.
// It reports whether the write was refused, and one of retractions can be the cause.
func (c *checker) checkWriteOfRetractedBatch(write Write, retractions []Retraction) (isRefusalValid bool) {
	for _, retraction := range retractions {
		if write.IsSuccess() && retraction.IsSuccess() && retraction.End < write.Start {
			c.addViolation(RuleRefusal, "%v was acknowledged after its retraction: %v", write.Batch, write.Outcome)
		}
		isRefusalValid = isRefusalValid || write.Status == http.StatusConflict && retraction.Start <= write.End
	}
	return isRefusalValid
}

// checkAcknowledgements returns the ID that all acknowledgements of batch must agree on, or "" if it has none.
func (c *checker) checkAcknowledgements(batch Batch, writes []Write) (id string) {
	originalCount := 0
	for _, write := range writes {
		if !write.IsSuccess() {
			continue
		}
		if id == "" {
			id = write.Reply.BatchID
		}
		if id == "" || write.Reply.BatchID != id || write.Reply.RecordCount != batch.CountRecords() {
			c.addViolation(RuleAcknowledgement, "%v has ID %q and %d records, but the reply is %+v: %v",
				batch, id, batch.CountRecords(), write.Reply, write.Outcome)
		}
		if !write.Reply.Duplicate {
			originalCount++
			continue
		}
		c.Counts["duplicates acknowledged"]++
		if len(writes) == 1 {
			c.addViolation(RuleAcknowledgement, "%v was sent once, but is reported as a duplicate: %v", batch, write.Outcome)
		}
	}
	if originalCount > 1 {
		c.addViolation(RuleAcknowledgement, "%v was acknowledged as new %d times", batch, originalCount)
	}
	return id
}

func (c *checker) checkRetractions() {
	for _, retraction := range c.history.Retractions {
		life := c.lifetimes[retraction.Batch]
		life.mayEnd = min(life.mayEnd, retraction.Start)
		if retraction.IsSuccess() {
			c.Counts["retractions"]++
			life.hasEnded = min(life.hasEnded, retraction.End)
		} else {
			c.checkRetryable(retraction.Outcome, "retraction of "+retraction.Batch.String())
		}
	}
}

func (c *checker) checkRetryable(outcome Outcome, request string) {
	if !outcome.IsRetryable() {
		c.addViolation(RuleErrorCode, "%s: %v", request, outcome)
	}
}

// checkStalls measures, during each single failure, the gaps between the
// acknowledgements of the probes that each unaffected worker receives.
func (c *checker) checkStalls(limit time.Duration) {
	acknowledgements := map[string][]time.Duration{}
	for _, write := range c.history.Writes {
		if write.Kind == ProbeWrite && write.IsSuccess() {
			acknowledgements[write.URL] = append(acknowledgements[write.URL], write.End)
		}
	}
	for _, times := range acknowledgements {
		slices.Sort(times)
	}
	for _, fault := range c.history.Faults {
		c.Counts["faults"]++
		for _, url := range fault.UnaffectedWorkers {
			gap := findLongestGap(acknowledgements[url], fault.Span)
			duration := gap.End - gap.Start
			c.LongestStalls[fault.Description] = max(c.LongestStalls[fault.Description], duration)
			if limit > 0 && duration > limit {
				c.addViolation(RuleWriteStall, "%s acknowledged nothing for %v from %.3fs, during %q from %.3fs; the limit is %v",
					url, duration.Round(time.Millisecond), gap.Start.Seconds(), fault.Description, fault.Start.Seconds(), limit)
			}
		}
	}
}

// findLongestGap returns the longest part of span that contains none of the sorted times.
func findLongestGap(times []time.Duration, span Span) Span {
	first, _ := slices.BinarySearch(times, span.Start)
	end, _ := slices.BinarySearch(times, span.End)
	var longest Span
	previous := span.Start
	for _, next := range append(slices.Clone(times[first:end]), span.End) {
		if next-previous > longest.End-longest.Start {
			longest = Span{Start: previous, End: next}
		}
		previous = next
	}
	return longest
}
