package history

import (
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

const testSeed = 7

// The batches of newCorrectHistory.
var (
	retractedBatch    = Batch{Events, 0}
	repeatedBatch     = Batch{Events, 1}
	unconfirmedBatch  = Batch{Events, 2}
	lateBatch         = Batch{Events, 3}
	refusedBatch      = Batch{Events, 4}
	expiredBatch      = Batch{Expiring, NewBatchNumber(ExpiredStream, 0)}
	retainedBatch     = Batch{Expiring, NewBatchNumber(ExpiredStream+1, 0)}
	zipfianBatch      = Batch{Bulk, 0}
	successfulOutcome = Outcome{URL: "worker", Status: http.StatusOK}
)

// newOutcome returns a success that starts at second and takes half a second.
func newOutcome(second int) Outcome {
	outcome := successfulOutcome
	outcome.Start = time.Duration(second) * time.Second
	outcome.End = outcome.Start + time.Second/2
	return outcome
}

func newWrite(second int, batch Batch) Write {
	return Write{
		Outcome: newOutcome(second),
		Kind:    ValidWrite,
		Batch:   batch,
		Reply:   WriteReply{BatchID: batch.String(), RecordCount: batch.CountRecords()},
	}
}

// newReads returns a Summary on a new snapshot that holds batches, and the ListBatches that follows it.
func newReads(second int, snapshot string, batches ...Batch) []Read {
	table := batches[0].Table
	var runs []BatchRun
	for _, batch := range batches {
		runs = AppendBatch(runs, batch.Number, batch.CountRecords())
	}
	records, stats := (&reference{seed: testSeed, batches: map[Batch]generatedBatch{}}).listRecords(table, runs)
	stats.NetworkBytes = 100
	summary := Query{Table: table, Kind: Summary}
	return []Read{
		{Outcome: newOutcome(second), Query: summary, Snapshot: snapshot, Rows: summary.computeAnswer(records), Stats: stats},
		{
			Outcome:  newOutcome(second + 1),
			Query:    Query{Table: table, Kind: ListBatches},
			IsReplay: true,
			Snapshot: snapshot,
			Contents: runs,
			Stats:    stats,
		},
	}
}

func newExpiredRead(second int, snapshot string) Read {
	read := Read{Outcome: newOutcome(second), Query: Query{Table: Expiring, Kind: Mode}, IsReplay: true, Snapshot: snapshot}
	read.Status = http.StatusGone
	return read
}

// newCutoffRead returns a read at second, of a snapshot whose catalog time is snapshotSecond into the history.
func newCutoffRead(second int, snapshotSecond int64) CutoffRead {
	expiredTickCount := snapshotSecond - int64(ExpiryDelay.Seconds())
	return CutoffRead{Outcome: newOutcome(second), Snapshot: formatInteger(snapshotSecond), Reply: CutoffReply{
		Now: FutureTime + snapshotSecond, RetainedSince: PastTime + expiredTickCount, MinTime: PastTime + expiredTickCount,
		RecordCount: (TickCount - expiredTickCount) * RecordsPerTick,
	}}
}

func newReceiptLookup(second int, read Read) ReceiptLookup {
	var row []*string
	for _, value := range read.Rows[0] {
		row = append(row, &value)
	}
	return ReceiptLookup{Outcome: newOutcome(second), ID: read.Receipt, Reply: ReceiptReply{
		SQL: read.Query.FormatSQL(), Snapshot: read.Snapshot, Rows: [][]*string{row}, RowCount: 1, NetworkBytes: read.Stats.NetworkBytes,
	}}
}

// Indexes in the writes and reads of newCorrectHistory.
const (
	duplicateWriteIndex, unconfirmedWriteIndex, refusedWriteIndex, probeWriteIndex = 0, 1, 2, 3
	summaryReadIndex, contentsReadIndex, zipfianReadIndex, receiptReadIndex        = 0, 1, 2, 6
)

func newCorrectHistory() *History {
	h := &History{Version: FormatVersion, Seed: testSeed, StartTime: time.Unix(FutureTime, 0)}
	h.Writes = []Write{
		newWrite(3, repeatedBatch), newWrite(4, unconfirmedBatch), newWrite(5, refusedBatch), newWrite(52, lateBatch),
		newWrite(1, retractedBatch), newWrite(2, repeatedBatch), newWrite(1, expiredBatch), newWrite(1, retainedBatch), newWrite(1, zipfianBatch),
	}
	h.Writes[duplicateWriteIndex].Reply.Duplicate = true
	h.Writes[unconfirmedWriteIndex].Status = 0
	h.Writes[refusedWriteIndex].Kind, h.Writes[refusedWriteIndex].Status = ConflictingWrite, http.StatusConflict
	h.Writes[probeWriteIndex].Kind = ProbeWrite
	h.Retractions = []Retraction{{Outcome: newOutcome(30), Batch: retractedBatch}}
	h.Reads = slices.Concat(
		newReads(10, "1", retractedBatch, repeatedBatch),
		newReads(10, "1", zipfianBatch),
		newReads(10, "1", expiredBatch, retainedBatch),
		newReads(20, "2", retractedBatch, repeatedBatch, unconfirmedBatch),
		newReads(40, "3", repeatedBatch, unconfirmedBatch),
		newReads(40, "3", retainedBatch),
		[]Read{newExpiredRead(45, "1")},
	)
	h.Reads[receiptReadIndex].Receipt = "receipt"
	h.ReceiptLookups = []ReceiptLookup{newReceiptLookup(21, h.Reads[receiptReadIndex]), newReceiptLookup(22, h.Reads[receiptReadIndex])}
	h.ReceiptLookups[0].Status = http.StatusNotFound
	h.Pins = []Pin{{Span: Span{Start: 10 * time.Second, End: 30 * time.Second}, Snapshot: "1"}}
	h.Faults = []Fault{{Span: Span{Start: 50 * time.Second, End: 55 * time.Second}, Description: "kill", UnaffectedWorkers: []string{"worker"}}}
	h.Conditions = []Condition{{Name: "two copies"}}
	h.CutoffReads = []CutoffRead{newCutoffRead(10, 10), newCutoffRead(20, 20), newCutoffRead(30, 10), newCutoffRead(40, 10)}
	h.CutoffReads[2].IsReplay = true
	h.CutoffReads[3].NamesExpiredPeriod, h.CutoffReads[3].Status = true, http.StatusGone
	return h
}

func listViolatedRules(h *History) []Rule {
	return slices.Sorted(maps.Keys(Check(h, 3*time.Second).Violations))
}

func TestCorrectHistoryPassesAfterSaveAndLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.json.gz")
	if err := newCorrectHistory().Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if report := Check(loaded, 3*time.Second); len(report.Violations) > 0 || report.Counts["answers checked on events"] != 3 {
		t.Fatalf("expected 3 checked answers on events and no violation:\n%v", report)
	}
}

func TestAlteredHistoriesFail(t *testing.T) {
	addReads := func(reads ...Read) func(*History) {
		return func(h *History) { h.Reads = append(h.Reads, reads...) }
	}
	for _, test := range []struct {
		name     string
		expected Rule
		alter    func(*History)
	}{
		{"acknowledged batch is lost", RuleMissingBatch, addReads(newReads(60, "9", repeatedBatch, unconfirmedBatch)...)},
		{"stale snapshot is served again", RuleMissingBatch, addReads(newReads(60, "3", repeatedBatch, unconfirmedBatch)...)},
		{"unconfirmed batch is lost after it was read", RuleMissingBatch, addReads(newReads(25, "9", retractedBatch, repeatedBatch)...)},
		{"batch is lost before its retraction", RuleMissingBatch, addReads(newReads(25, "9", repeatedBatch, unconfirmedBatch)...)},
		{"batch within the retention expires", RuleMissingBatch, addReads(newReads(20, "9", expiredBatch)...)},
		{"retracted batch returns", RuleUnexpectedBatch, addReads(newReads(35, "9", retractedBatch, repeatedBatch, unconfirmedBatch)...)},
		{"retracted batch is acknowledged", RuleRefusal, func(h *History) {
			repeat := newWrite(35, retractedBatch)
			repeat.Reply.Duplicate = true
			h.Writes = append(h.Writes, repeat)
		}},
		{"expired batch returns", RuleUnexpectedBatch, addReads(newReads(60, "9", expiredBatch, retainedBatch)...)},
		{"refused batch is stored", RuleUnexpectedBatch, addReads(newReads(45, "9", repeatedBatch, unconfirmedBatch, refusedBatch)...)},
		{"batch is read before it is sent", RuleUnexpectedBatch, addReads(newReads(45, "9", repeatedBatch, unconfirmedBatch, lateBatch)...)},
		{"batch is counted twice", RuleExactlyOnce, func(h *History) { h.Reads[contentsReadIndex].Contents[0].RecordCount *= 2 }},
		{"batch is stored in part", RuleExactlyOnce, func(h *History) { h.Reads[contentsReadIndex].Contents[0].RecordCount-- }},
		{"snapshot changes", RuleReplay, func(h *History) {
			replay := h.Reads[contentsReadIndex]
			replay.Contents = nil
			h.Reads = append(h.Reads, replay)
		}},
		{"snapshot cannot be read again", RuleReplay, func(h *History) { h.Reads[contentsReadIndex].Status = http.StatusServiceUnavailable }},
		{"mode is wrong", RuleAnswer, func(h *History) { h.Reads[summaryReadIndex].Rows[0][0] = formatObject(1) }},
		{"answer is partial", RuleAnswer, func(h *History) { h.Reads[summaryReadIndex].Rows = newReads(10, "1", repeatedBatch)[0].Rows }},
		{"restricted token sees other customers", RuleAnswer, func(h *History) {
			read := h.Reads[summaryReadIndex]
			read.Query.Customer, read.Query.IsRestricted, read.Stats = 1, true, ReadStats{}
			h.Reads = append(h.Reads, read)
		}},
		{"restricted token gets stats", RuleAnswer, func(h *History) { h.Reads[summaryReadIndex].Query.IsRestricted = true }},
		{"raw bytes are wrong", RuleAnswer, func(h *History) { h.Reads[summaryReadIndex].Stats.RawBytes++ }},
		{"network bytes exceed 1%", RuleNetworkBytes, func(h *History) { h.Reads[zipfianReadIndex].Stats.NetworkBytes = 20_000 }},
		{"network bytes are missing", RuleNetworkBytes, func(h *History) { h.Reads[zipfianReadIndex].Stats.NetworkBytes = 0 }},
		{"batch is new twice", RuleAcknowledgement, func(h *History) { h.Writes[duplicateWriteIndex].Reply.Duplicate = false }},
		{"first attempt is a duplicate", RuleAcknowledgement, func(h *History) { h.Writes[probeWriteIndex].Reply.Duplicate = true }},
		{"duplicate has another ID", RuleAcknowledgement, func(h *History) { h.Writes[duplicateWriteIndex].Reply.BatchID = "other" }},
		{"batch ID is reused", RuleAcknowledgement, func(h *History) { h.Writes[probeWriteIndex].Reply.BatchID = repeatedBatch.String() }},
		{"conflict is acknowledged", RuleRefusal, func(h *History) { h.Writes[refusedWriteIndex].Status = http.StatusOK }},
		{"valid write is a conflict", RuleErrorCode, func(h *History) { h.Writes[unconfirmedWriteIndex].Status = http.StatusConflict }},
		{"pinned snapshot expires", RuleErrorCode, addReads(newExpiredRead(20, "1"))},
		{"receipt is lost after it was shown", RuleReceipt, func(h *History) { h.ReceiptLookups[0].Span = newOutcome(23).Span }},
		{"receipt has another answer", RuleReceipt, func(h *History) { h.ReceiptLookups[1].Reply.Rows[0][1] = nil }},
		{"receipt has another snapshot", RuleReceipt, func(h *History) { h.ReceiptLookups[1].Reply.Snapshot = "9" }},
		{"batch expires early", RuleMissingBatch, func(h *History) { h.Writes = append(h.Writes, newWrite(35, Batch{Expiring, 50})) }},
		{"batch is refused as expired early", RuleErrorCode, func(h *History) {
			refused := newWrite(35, Batch{Expiring, 50})
			refused.Status = http.StatusGone
			h.Writes = append(h.Writes, refused)
		}},
		{"record before the cutoff is counted", RuleCutoff, func(h *History) { h.CutoffReads[1].Reply.RecordCount++ }},
		{"cutoff is ahead of now()", RuleCutoff, func(h *History) { h.CutoffReads[1].Reply.Now-- }},
		{"now() follows a wrong clock", RuleCutoff, func(h *History) { h.CutoffReads[1] = newCutoffRead(20, 25) }},
		{"cutoff moves back", RuleCutoff, func(h *History) { h.CutoffReads[1] = newCutoffRead(20, 9) }},
		{"expired period is answered", RuleCutoff, func(h *History) { h.CutoffReads[3].Status = http.StatusOK }},
		{"cutoff of a snapshot changes", RuleReplay, func(h *History) { h.CutoffReads[2].Reply = h.CutoffReads[1].Reply }},
		{"writes stall", RuleWriteStall, func(h *History) { h.Writes[probeWriteIndex].End += time.Second }},
		{"repair never ends", RuleCondition, func(h *History) { h.Conditions[0].Failure = "1 extent has one copy" }},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newCorrectHistory()
			test.alter(h)
			if rules := listViolatedRules(h); !slices.Equal(rules, []Rule{test.expected}) {
				t.Fatalf("violated rules are %v, expected only %s", rules, test.expected)
			}
		})
	}
}

func TestReferenceBreaksTiesAndSkipsNull(t *testing.T) {
	records := [][]Record{{{Object: 9, Amount: 40}, {Object: nullObject, Amount: 10}}, {{Object: 3, Amount: 30}, {Object: nullObject, Amount: 20}}}
	for query, expected := range map[Query][][]string{
		{Kind: Summary}:                 {{formatObject(3), "20", "4", "2"}},
		{Kind: Summary, Customer: 1}:    {{Null, Null, "0", "0"}},
		{Kind: Percentile, Percent: 0}:  {{"10"}},
		{Kind: Percentile, Percent: 55}: {{"30"}},
		{Kind: TopObjects, Limit: 2}:    {{Null, "2"}, {formatObject(3), "1"}},
		{Kind: TopSums, Limit: 5}:       {{formatObject(9), "40"}, {formatObject(3), "30"}, {Null, "30"}},
	} {
		if rows := query.computeAnswer(records); !slices.EqualFunc(rows, expected, slices.Equal) {
			t.Errorf("%+v gives %v, expected %v", query, rows, expected)
		}
	}
}

func TestOneLostOrRepeatedBatchChangesTheMedian(t *testing.T) {
	var batches [][]Record
	for stream := range 8 {
		for index := range 10 {
			batches = append(batches, GenerateBatch(testSeed, Batch{Events, NewBatchNumber(stream, index)}))
		}
	}
	findMedian := func(batches [][]Record) string {
		return Query{Kind: Percentile, Percent: 50}.computeAnswer(batches)[0][0]
	}
	median := findMedian(batches)
	for index, records := range batches {
		if findMedian(slices.Delete(slices.Clone(batches), index, index+1)) == median {
			t.Errorf("the median is still %s without batch %d", median, index)
		}
		if findMedian(append(slices.Clone(batches), records)) == median {
			t.Errorf("the median is still %s with batch %d twice", median, index)
		}
	}
}
