package history

import "slices"

// checkShippedWrites checks the responses to all attempts to store batch with dedup=record. A response counts the
// records of its whole request, so it says which batches were new only if all or none were. The snapshots show the rest.
func (c *checker) checkShippedWrites(batch Batch, writes []Write) {
	originalCount := 0
	for index, write := range writes {
		if !write.IsSuccess() {
			c.Counts["writes that failed"]++
			c.checkRetryable(write.Outcome, "write of "+batch.String())
			continue
		}
		reply := write.Reply
		if reply.RecordCount+reply.DuplicateCount != write.RequestRecordCount ||
			reply.Duplicate != (reply.RecordCount == 0) || reply.Duplicate != (reply.BatchID == "") {
			c.addViolation(RuleAcknowledgement, "a request with %v has %d records, but the reply is %+v: %v", batch, write.RequestRecordCount, reply, write.Outcome)
		}
		mayPrecede := func(other Write) bool { return other.Start <= write.End }
		switch {
		case reply.DuplicateCount == 0:
			originalCount++
			c.Counts["shipped batches in new requests"]++
		case !reply.Duplicate:
			c.Counts["shipped batches in partly repeated requests"]++
		case !slices.ContainsFunc(writes[:index], mayPrecede) && !slices.ContainsFunc(writes[index+1:], mayPrecede):
			c.addViolation(RuleAcknowledgement, "%v had not been sent before, but is reported as a duplicate: %v", batch, write.Outcome)
		default:
			c.Counts["shipped batches in repeated requests"]++
		}
	}
	if originalCount > 1 {
		c.addViolation(RuleAcknowledgement, "%v was acknowledged as new %d times", batch, originalCount)
	}
}
