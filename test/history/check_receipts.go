package history

import (
	"net/http"
	"slices"
	"time"
)

// checkReceipts requires that a receipt describes its query, and that it is never lost once it has been shown.
func (c *checker) checkReceipts() {
	reads := map[string]Read{}
	for _, read := range c.history.Reads {
		if read.Receipt == "" {
			continue
		}
		if other, isTaken := reads[read.Receipt]; isTaken {
			c.addViolation(RuleReceipt, "two queries have receipt %s: %v and %v", read.Receipt, other.Outcome, read.Outcome)
		}
		reads[read.Receipt] = read
	}
	shownTimes := map[string]time.Duration{}
	for _, lookup := range c.history.ReceiptLookups {
		if !lookup.IsSuccess() {
			continue
		}
		c.Counts["receipts checked"]++
		if shownTime, isShown := shownTimes[lookup.ID]; !isShown || lookup.End < shownTime {
			shownTimes[lookup.ID] = lookup.End
		}
		if read := reads[lookup.ID]; !lookup.Reply.matchRead(read) {
			c.addViolation(RuleReceipt, "receipt %s is %+v, but its query was %+v: %v", lookup.ID, lookup.Reply, read, lookup.Outcome)
		}
	}
	for _, lookup := range c.history.ReceiptLookups {
		switch shownTime, isShown := shownTimes[lookup.ID]; {
		case lookup.IsSuccess():
		case lookup.Status != http.StatusNotFound:
			c.checkRetryable(lookup.Outcome, "lookup of receipt "+lookup.ID)
		case isShown && shownTime < lookup.Start:
			c.addViolation(RuleReceipt, "receipt %s was shown by %v, and then lost: %v", lookup.ID, shownTime, lookup.Outcome)
		default:
			c.Counts["receipts not found before they were first shown"]++
		}
	}
}

// matchRead reports whether the receipt has the statement, snapshot, bytes and first rows of read.
func (r ReceiptReply) matchRead(read Read) bool {
	return read.IsSuccess() && r.SQL == read.Query.FormatSQL() && r.Snapshot == read.Snapshot &&
		(r.NetworkBytes == read.Stats.NetworkBytes || read.Query.IsRestricted) && r.RowCount == len(read.Rows) &&
		min(1, r.RowCount) <= len(r.Rows) && len(r.Rows) <= r.RowCount &&
		slices.EqualFunc(ReplaceNulls(r.Rows), read.Rows[:len(r.Rows)], slices.Equal)
}
