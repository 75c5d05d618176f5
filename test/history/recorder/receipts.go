package recorder

import (
	"context"
	"math/rand/v2"
	"net/http"

	"github.com/shardstat/shardstat/test/history"
)

// verifiedReceiptCount is about how many receipts get `receipt verify` after the last fault.
const verifiedReceiptCount = 50

// runReceiptReader looks up the receipt of each of its queries, and then one that was shown earlier.
func (r *Recorder) runReceiptReader(ctx context.Context, random *rand.Rand) {
	chooseURL := func() string { return ChooseElement(random, r.config.Coordinators...) }
	for r.sleepThinkTime(ctx, random, 6) {
		read := r.sendQuery(ctx, chooseURL(), r.chooseTokenAndQuery(random, history.Events), "", queryTimeout)
		if read.Receipt != "" && r.lookUpReceipt(ctx, chooseURL(), read.Receipt).IsSuccess() {
			r.shownReceipts = append(r.shownReceipts, read.Receipt)
		}
		if read.IsSuccess() { // Listing the snapshot's batches now keeps that work out of the limited time at the end.
			r.sendQuery(ctx, chooseURL(), history.Query{Table: history.Events, Kind: history.ListBatches}, read.Snapshot, queryTimeout)
		}
		if len(r.shownReceipts) > 0 {
			r.lookUpReceipt(ctx, chooseURL(), ChooseElement(random, r.shownReceipts...))
		}
	}
}

func (r *Recorder) lookUpReceipt(ctx context.Context, baseURL, id string) history.Outcome {
	lookup := history.ReceiptLookup{ID: id}
	lookup.Outcome = r.callJSON(ctx, http.MethodGet, baseURL, "/v1/receipts/"+id, nil, &lookup.Reply)
	appendEvent(r, &r.history.ReceiptLookups, lookup)
	return lookup.Outcome
}

// verifyReceipts looks up every receipt that was ever shown, and requires that `receipt verify` accepts a sample.
func (r *Recorder) verifyReceipts(ctx context.Context) {
	random := r.newRandom()
	for index, id := range r.shownReceipts {
		r.lookUpReceipt(ctx, ChooseElement(random, r.config.Coordinators...), id)
		if index%(1+len(r.shownReceipts)/verifiedReceiptCount) == 0 {
			r.runCommand(ctx, "receipt "+id+" is verified", "receipt", "verify", id)
		}
	}
}
